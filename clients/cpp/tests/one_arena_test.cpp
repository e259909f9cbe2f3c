// A signal handler closes a writer from inside malloc, while all threads share one arena.
#include <malloc.h>

#include "scripted_gateway.hpp"

using namespace std::chrono_literals;

int main() {
  mallopt(M_ARENA_MAX, 1);
  ScriptedGateway gateway({[](int socket) {
    const std::string_view saved = "*1\r\n+SAVED\r\n";
    std::this_thread::sleep_for(1s);
    send(socket, saved.data(), saved.size(), MSG_NOSIGNAL);
  }});
  gateway.options.timeout = 3s;
  evbuf::Writer writer = evbuf::Client(gateway.options).writer(1);
  writer.put({1, 0, "x"});

  // malloc_stats prints under the allocator's lock.
  cookie_io_functions_t calls{};
  calls.write = [](void* open, const char*, std::size_t) -> ssize_t {
    _exit(static_cast<evbuf::Writer*>(open)->try_close() ? 0 : 1);
  };
  stderr = fopencookie(&writer, "w", calls);
  setvbuf(stderr, nullptr, _IONBF, 0);
  malloc_stats();
  return 2;
}
