// The endings that no hook can precede. Needs an operator's gateway, named as for
// Options::from_environment.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <evbuf/client.hpp>
#include <future>
#include <iostream>
#include <map>
#include <thread>

#include "check.hpp"

namespace {

using namespace std::chrono_literals;

constexpr evbuf::Run kRun = 9'100;

void terminate_under_a_new_handler() {
  std::set_terminate([] { _exit(0); });
  std::terminate();
}

void exit_at_once() { _exit(0); }

void die_of_a_signal() { std::raise(SIGTERM); }

// In a child, whose writer is named after the one event that it saves.
void save_and_end(evbuf::Event event, void (*end)()) {
  const pid_t child = fork();
  if (child == 0) {
    evbuf::Options options = evbuf::Options::from_environment();
    options.name = std::to_string(event);
    evbuf::Client client(options);
    client.open_run(kRun, 1);
    std::promise<void> answered;
    // The writer's thread stays here, as its next turn would put a hook before a new handler.
    evbuf::Writer writer = client.writer(kRun, {[&](auto&, auto&) {
                                           answered.set_value();
                                           std::this_thread::sleep_for(1h);
                                         }});
    writer.put({event, 0, "x"});
    answered.get_future().wait();
    end();
    _exit(1);
  }
  int status = -1;
  CHECK(waitpid(child, &status, 0) == child);
  CHECK(status == 0 || status == SIGTERM);
}

void the_summary_names_each_writer_and_its_last_event() {
  std::map<std::string, std::optional<evbuf::Event>> expected, listed;
  for (auto* end : {terminate_under_a_new_handler, exit_at_once, die_of_a_signal}) {
    const evbuf::Event event = expected.size() + 1;
    save_and_end(event, end);
    expected[std::to_string(event)] = event;
  }
  evbuf::Client client(evbuf::Options::from_environment());
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (listed.size() < expected.size() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(100ms);
    for (const auto& writer : client.summary(kRun).unclosed_writers) {
      listed[writer.name] = writer.after_event;
    }
  }
  client.close_run(kRun);
  client.discard_run(kRun);
  CHECK(listed == expected);
}

}  // namespace

int main() try {
  the_summary_names_each_writer_and_its_last_event();
  std::cout << "passed\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
