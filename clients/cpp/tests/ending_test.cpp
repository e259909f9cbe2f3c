// A writer in a program that is interrupted or ends. Each case is a process of its own.
#include <fcntl.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <future>
#include <iostream>

#include "scripted_gateway.hpp"

namespace {

using namespace std::chrono_literals;

constexpr evbuf::Event kFragments = 200;

// By a signal that can't be blocked.
void die_after(std::chrono::seconds time) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  timer_t timer;
  const itimerspec once{{}, {time.count(), 0}};
  CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  CHECK(timer_settime(timer, 0, &once, nullptr) == 0);
}

// Gives what the child printed.
std::string output_of(const std::function<void()>& child, int expected_status = 0) {
  int ends[2];
  CHECK(pipe(ends) == 0);
  const pid_t process = fork();
  if (process == 0) {
    dup2(ends[1], STDERR_FILENO);
    die_after(40s);
    const rlimit no_core{};
    setrlimit(RLIMIT_CORE, &no_core);
    child();
    _exit(1);
  }
  close(ends[1]);
  std::string output;
  for (char byte; read(ends[0], &byte, 1) == 1;) output += byte;
  close(ends[0]);
  int status = -1;
  CHECK(waitpid(process, &status, 0) == process);
  check((status & ~WCOREFLAG) == expected_status, (std::to_string(status) + output).c_str(),
        __LINE__);
  return output;
}

// Holds fragments for a gateway that never answers. Neither is ever destroyed.
evbuf::Writer& stuck_writer(evbuf::WriterOptions options = {}) {
  auto* gateway = new ScriptedGateway({saying("")});
  gateway->options.timeout = 300ms;
  auto* writer = new evbuf::Writer(evbuf::Client(gateway->options).writer(1, options));
  for (evbuf::Event event = 0; event < kFragments; event++) writer->put({event, 0, "x"});
  return *writer;
}

// As a signal handler that has interrupted malloc: malloc_stats prints under the allocator's lock.
void inside_malloc(std::function<void()> handler) {
  cookie_io_functions_t calls{};
  calls.write = [](void* cookie, const char*, std::size_t) -> ssize_t {
    (*static_cast<std::function<void()>*>(cookie))();
    _exit(0);
  };
  stderr = fopencookie(&handler, "w", calls);
  setvbuf(stderr, nullptr, _IONBF, 0);
  malloc_stats();
}

template <typename Error, typename Call>
bool throws(Call call) {
  try {
    call();
  } catch (const Error&) {
    return true;
  }
  return false;
}

void a_handler_that_interrupted_malloc_hears_of_the_losses() {
  const std::string output = output_of([] {
    evbuf::Writer& writer = stuck_writer();
    inside_malloc([&] { _exit(writer.try_close() ? 2 : 0); });
  });
  CHECK(output.find("(and 199 more fragments)") != std::string::npos);
}

void or_that_there_were_none() {
  const std::string output = output_of([] {
    auto* gateway = new ScriptedGateway({[](int socket) {
      std::this_thread::sleep_for(300ms);
      saying("*1\r\n+SAVED\r\n")(socket);
    }});
    evbuf::Writer writer = evbuf::Client(gateway->options).writer(1);
    writer.put({1, 0, "x"});
    inside_malloc([&] { _exit(writer.try_close() ? 0 : 2); });
  });
  CHECK(output.empty());
}

void it_may_also_exit() {
  const std::string output = output_of([] {
    stuck_writer();
    inside_malloc([] { std::quick_exit(0); });
  });
  CHECK(output.find("(and 199 more fragments)") != std::string::npos);
}

void its_close_ends_although_on_outcome_has_thrown() {
  output_of([] {
    evbuf::Writer& writer = stuck_writer({[](auto&, auto&) { throw 1; }});
    inside_malloc([&] { _exit(writer.try_close() ? 2 : 0); });
  });
}

void its_close_ends_although_all_threads_share_one_arena() {
  output_of([] {
    mallopt(M_ARENA_MAX, 1);
    evbuf::Writer& writer = stuck_writer();
    inside_malloc([&] { _exit(writer.try_close() ? 2 : 0); });
  });
}

void a_close_ends_although_on_outcome_never_returns() {
  output_of([] {
    evbuf::Writer& writer = stuck_writer({[](auto&, auto&) { std::this_thread::sleep_for(1h); }});
    CHECK(refusal_of([&] { writer.close(); }) == evbuf::Answer::unknown);
    _exit(0);
  });
}

void it_dials_anew_although_its_log_is_stalled() {
  output_of([] {
    int log[2];
    CHECK(pipe2(log, O_NONBLOCK) == 0);
    while (write(log[1], "x", 1) == 1) continue;
    CHECK(fcntl(log[1], F_SETFL, 0) == 0 && dup2(log[1], STDERR_FILENO) >= 0);
    auto* gateway = new ScriptedGateway(
        {[](int socket) { shutdown(socket, SHUT_RDWR); }, saying("*1\r\n+SAVED\r\n")});
    evbuf::Writer writer = evbuf::Client(gateway->options).writer(1);
    writer.put({1, 0, "x"});
    _exit(writer.try_close() ? 0 : 2);
  });
}

void every_orderly_end_prints_the_losses() {
  const std::pair<void (*)(), int> ends[] = {
      {[] { std::exit(0); }, 0}, {[] { std::quick_exit(0); }, 0}, {std::terminate, SIGABRT}};
  for (const auto& end : ends) {
    const auto child = [&] {
      stuck_writer();
      end.first();
    };
    CHECK(output_of(child, end.second).find("(and 199 more fragments)") != std::string::npos);
  }
}

void a_terminate_handler_that_is_newer_than_the_writer_runs_after_it() {
  static std::terminate_handler older;
  for (std::terminate_handler handler : {+[] { std::abort(); }, +[] { older(); }}) {
    const auto child = [&] {
      evbuf::Writer& writer = stuck_writer();
      older = std::set_terminate(handler);
      writer.put({kFragments, 0, "x"});
      std::terminate();
    };
    CHECK(output_of(child, SIGABRT).find("(and 200 more fragments)") != std::string::npos);
  }
}

void a_terminate_handler_that_was_taken_back_does_not_run() {
  const auto child = [] {
    evbuf::Writer& writer = stuck_writer();
    const std::terminate_handler older = std::set_terminate([] { _exit(2); });
    writer.put({kFragments, 0, "x"});
    std::set_terminate(older);
    std::terminate();
  };
  output_of(child, SIGABRT);
}

void an_exit_in_on_outcome_says_that_fragments_are_left() {
  const std::string output =
      output_of([] { stuck_writer({[](auto&, auto&) { std::exit(0); }}).close(); });
  CHECK(output.find("may be unsaved") != std::string::npos);
}

void a_put_after_the_writers_turn_at_exit_waits_for_its_outcome() {
  static evbuf::Writer* writer;
  output_of([] {
    std::atexit([] { _exit(throws<evbuf::Lost>([] { writer->put({1, 0, "x"}); }) ? 0 : 2); });
    auto* gateway = new ScriptedGateway({saying("*1\r\n-CONFLICT\r\n")});
    writer = new evbuf::Writer(evbuf::Client(gateway->options).writer(1));
    std::exit(3);
  });
}

void a_loss_that_nobody_catches_ends_the_program_at_once() {
  const std::string output = output_of(
      [] {
        // The reply waits until the put has returned, which could otherwise throw it itself.
        std::promise<void> returned;
        auto* gateway = new ScriptedGateway({[&](int socket) {
          returned.get_future().wait();
          saying("*1\r\n-CONFLICT\r\n")(socket);
        }});
        gateway->options.timeout = 2s;
        auto* writer = new evbuf::Writer(evbuf::Client(gateway->options).writer(1));
        writer->put({1, 0, "x"});
        returned.set_value();
        // A new thread has no handler above it, so nothing is unwound.
        std::thread([&] { writer->flush(); }).join();
      },
      SIGABRT);
  CHECK(output.find("may be unsaved") == std::string::npos);
}

void a_writer_that_is_made_during_the_exit_waits_for_its_outcomes() {
  static ScriptedGateway* gateway;
  output_of([] {
    std::atexit([] {
      auto* late = new evbuf::Writer(evbuf::Client(gateway->options).writer(1));
      _exit(throws<evbuf::Lost>([&] { late->put({1, 0, "x"}); }) ? 0 : 2);
    });
    gateway = new ScriptedGateway({saying("*1\r\n-CONFLICT\r\n")});
    auto* idle = new ScriptedGateway({saying("")});
    evbuf::Client(idle->options).writer(1).close();
    std::exit(3);
  });
}

// Has one fragment under way to a gateway that never answers.
void start_waiting(std::chrono::seconds timeout, evbuf::WriterOptions options = {}) {
  auto* gateway = new ScriptedGateway({saying(""), saying(""), saying("")});
  gateway->options.timeout = timeout;
  auto* writer = new evbuf::Writer(evbuf::Client(gateway->options).writer(1, options));
  writer->put({1, 0, "x"});
  std::this_thread::sleep_for(500ms);
}

void a_signal_ends_the_wait_at_exit() {
  const auto child = [] {
    start_waiting(3s);
    alarm(1);
    std::exit(0);
  };
  const auto began = std::chrono::steady_clock::now();
  output_of(child, SIGALRM);
  CHECK(std::chrono::steady_clock::now() - began < 3s);
}

void a_handler_that_exits_during_that_wait_still_prints_the_losses() {
  static void (*end)(int);
  for (auto* each : {std::exit, std::quick_exit}) {
    end = each;
    const auto child = [] {
      start_waiting(2s);
      signal(SIGALRM, [](int) { end(7); });
      alarm(1);
      end(0);
    };
    CHECK(output_of(child, W_EXITCODE(7, 0)).find("UNKNOWN event 1") != std::string::npos);
  }
}

void an_exit_beside_a_frozen_gateway_gives_each_outcome() {
  const std::string output = output_of([] {
    start_waiting(5s, {[](auto&, auto&) { std::cerr << "an outcome came\n"; }});
    std::exit(0);
  });
  CHECK(output.find("an outcome came") != std::string::npos);
}

}  // namespace

int main() try {
  a_handler_that_interrupted_malloc_hears_of_the_losses();
  or_that_there_were_none();
  it_may_also_exit();
  its_close_ends_although_on_outcome_has_thrown();
  its_close_ends_although_all_threads_share_one_arena();
  a_close_ends_although_on_outcome_never_returns();
  it_dials_anew_although_its_log_is_stalled();
  every_orderly_end_prints_the_losses();
  a_terminate_handler_that_is_newer_than_the_writer_runs_after_it();
  a_terminate_handler_that_was_taken_back_does_not_run();
  an_exit_in_on_outcome_says_that_fragments_are_left();
  a_put_after_the_writers_turn_at_exit_waits_for_its_outcome();
  a_loss_that_nobody_catches_ends_the_program_at_once();
  a_writer_that_is_made_during_the_exit_waits_for_its_outcomes();
  a_signal_ends_the_wait_at_exit();
  a_handler_that_exits_during_that_wait_still_prints_the_losses();
  an_exit_beside_a_frozen_gateway_gives_each_outcome();
  std::cout << "passed\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
