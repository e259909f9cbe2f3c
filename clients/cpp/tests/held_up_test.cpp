// A signal handler ends a writer whose thread waits for a lock of the code that it interrupted.
// The argument names the case. It leaves events 0 to 1,999 of that run in a real cluster.
#include <malloc.h>
#include <unistd.h>

#include <evbuf/client.hpp>
#include <future>
#include <mutex>

#include "check.hpp"

namespace {

constexpr evbuf::Event kEvents = 2000;

// malloc_stats prints under the allocator's lock.
void inside_malloc(std::function<void()> handler) {
  cookie_io_functions_t calls{};
  calls.write = [](void* cookie, const char*, std::size_t) -> ssize_t {
    (*static_cast<std::function<void()>*>(cookie))();
    _exit(3);
  };
  stderr = fopencookie(&handler, "w", calls);
  setvbuf(stderr, nullptr, _IONBF, 0);
  malloc_stats();
}

}  // namespace

int main(int, char** arguments) {
  const std::string ending = arguments[1];
  const evbuf::Run run = std::stoi(arguments[2]);
  mallopt(M_ARENA_MAX, 1);
  evbuf::Options options = evbuf::Options::from_environment();
  if (ending == "own-lock") options.timeout = std::chrono::seconds(10);

  // The first outcome holds the writer's thread, so that it can't have sent the other fragments.
  std::mutex gate;
  std::promise<void> at_gate;
  gate.lock();
  const auto on_outcome = [&](const evbuf::Fragment& fragment, const evbuf::Outcome&) {
    if (fragment.event > 0) return;
    at_gate.set_value();
    const std::lock_guard passing(gate);
  };
  evbuf::Writer writer = evbuf::Client(options).writer(run, {on_outcome});
  writer.put({0, 0, "0"}, "pulse");
  at_gate.get_future().wait();
  for (evbuf::Event event = 1; event < kEvents; event++) {
    writer.put({event, 0, std::to_string(event)}, "pulse");
  }
  if (ending == "own-lock") _exit(writer.try_close() ? 0 : 1);
  inside_malloc([&] {
    gate.unlock();
    if (ending == "exit") std::quick_exit(0);
    _exit(writer.try_close() ? 0 : 1);
  });
}
