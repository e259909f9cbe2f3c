// The program that a Rescue starts. It takes a held-up writer's place, and closes it.
#include <iostream>

#include "../src/sender.hpp"
#include "../src/threads.hpp"

namespace evbuf {
namespace {

template <typename Plain>
Plain read_plain() {
  Plain value{};
  std::cin.read(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

std::string read_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  std::cin.read(bytes.data(), static_cast<std::streamsize>(size));
  return bytes;
}

std::string read_text() { return read_bytes(read_plain<std::size_t>()); }

bool save_all() {
  const auto handover = read_plain<Handover>();
  Options options;
  options.port = handover.port;
  options.timeout = handover.timeout;
  for (std::string* text : texts_of(options)) *text = read_text();
  options.name = read_text();
  const std::string cluster = read_text();

  constexpr std::size_t kUnbounded = SIZE_MAX / 2;
  Buffer buffer(kUnbounded);
  for (Handover::Key key; (key = read_plain<Handover::Key>()).size != Handover::kEnd.size;) {
    const std::string type = read_bytes(key.type_size);
    const std::string bytes = read_bytes(key.size);
    auto entry =
        buffer.make_entry({key.event, static_cast<Subdetector>(key.subdetector), bytes}, type, 0);
    entry->in_doubt = true;
    buffer.reserve(entry->cost(), {});
    buffer.add(std::move(entry));
  }
  Failures failures(kUnbounded);
  Sender sender(options, handover.run, {}, buffer, failures, {});
  sender.take_over(handover, cluster);
  sender.run();
  return !failures.any();
}

}  // namespace
}  // namespace evbuf

int main() try {
  std::cin.exceptions(std::ios::failbit);
  const char all_saved = evbuf::save_all();
  return write(STDIN_FILENO, &all_saved, 1) == 1 ? 0 : 1;
} catch (const std::exception& error) {
  evbuf::warn(error.what(), "evbuf::Writer: its rescue failed: ");
  return 1;
}
