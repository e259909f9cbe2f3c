#include "rescue.hpp"

#ifdef EVBUF_RESCUER

asm(".pushsection .rodata\n"
    "evbuf_rescuer_start: .incbin \"" EVBUF_RESCUER
    "\"\n"
    "evbuf_rescuer_end:\n"
    ".popsection");

extern "C" [[gnu::visibility("hidden")]] const char evbuf_rescuer_start[], evbuf_rescuer_end[];

std::string_view evbuf::rescuer_program() {
  return {evbuf_rescuer_start, static_cast<std::size_t>(evbuf_rescuer_end - evbuf_rescuer_start)};
}

#else

// For a build without CMake. A held-up writer then says that it can't start its rescuer.
std::string_view evbuf::rescuer_program() { return {}; }

#endif
