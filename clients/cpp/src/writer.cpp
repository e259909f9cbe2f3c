#include <unistd.h>

#include <cstdlib>
#include <evbuf/writer.hpp>
#include <future>
#include <set>

#include "sender.hpp"
#include "threads.hpp"
#include "thrower.hpp"

namespace evbuf {
namespace {

constexpr unsigned kSubdetectors = 4096;
constexpr std::size_t kLeastFailuresKept = 1 << 16;

// How long a call that is past its timeout waits for its exception to be built.
constexpr std::chrono::seconds kLastWait{2};

}  // namespace

class Writer::State {
 public:
  State(const Options& connection, Run run, const WriterOptions& options)
      : timeout_(connection.timeout),
        buffer_(options.buffer_bytes),
        // A thread that goes on putting hears of its failures before a buffer's worth has gathered.
        failures_(std::max(kLeastFailuresKept, options.buffer_bytes / Entry::kOverheadBytes + 1)),
        thrower_([this](Thrower::Order order) { check(order); }) {
    start_sender(connection, run, options);
    before_exit([this](std::set<State*>& states) { states.insert(this); });
  }

  // Closes it and ends its sender. False if it must not be freed, as the exit may be looking at it.
  bool retire() {
    if (!closed_) close_printing(deadline_in(timeout_));
    thread_.join();
    return before_exit([this](std::set<State*>& states) { states.erase(this); }) ||
           all().states.count(this) == 0;
  }

  // Whether this thread can wait for the outcomes. If on_outcome has called exit, it says what that
  // costs.
  bool may_wait() {
    if (inherited()) return false;
    if (sender_->is_this_thread() && !buffer_.is_empty() && !closed_.exchange(true)) {
      warn(
          "UNKNOWN the program ends on the writer's own thread: the fragments that have no "
          "outcome yet may be unsaved",
          "evbuf::Writer: ");
    }
    return !sender_->is_this_thread();
  }

  void put(const Fragment& fragment) {
    check_caller();
    // The gateway would refuse the whole batch that held such a key.
    if (fragment.subdetector >= kSubdetectors) {
      throw std::invalid_argument("no run has subdetector " + std::to_string(fragment.subdetector));
    }
    if (sender_->closing()) throw std::logic_error("the writer is closed");
    buffer_.free_ended();
    std::unique_ptr<Entry> entry(new Entry{fragment.event, fragment.subdetector,
                                           std::string(fragment.bytes), thread_number()});
    if (!buffer_.reserve(entry->cost(), timeout_)) {
      throw Refused({Answer::full, "the writer's buffer is full: " + sender_->trouble()});
    }
    if (!buffer_.add(std::move(entry))) throw std::logic_error("the writer is closed");
    // Nothing else will wait for this one. The order matters: a put that sees no exit is flushed.
    if (all().exiting && !sender_->flush(deadline_in(timeout_))) close_by(Clock::now());
    failures_.throw_own();
  }

  void flush() {
    check_caller();
    const Deadline deadline = deadline_in(timeout_);
    report(!sender_->flush(deadline), deadline);
  }

  void close() {
    check_caller();
    close_by(deadline_in(timeout_));
  }

 private:
  // The writers that exist, or that did when the exit began: from then on the set is fixed, and
  // is read without the lock. It is never destroyed, as a writer may be a static too.
  struct All {
    std::mutex mutex;
    std::set<State*> states;
    std::atomic<bool> exiting{false};
    Deadline exit_began;
    std::atomic<bool> flushed{false};
  };

  static All& all() {
    static All* const made = [] {
      std::atexit(exit_function<false>);
      std::at_quick_exit(exit_function<true>);
      static const std::terminate_handler earlier = std::set_terminate([] {
        flush_all();
        earlier ? earlier() : std::abort();
      });
      pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); },
                     [] { all().mutex.unlock(); });
      return new All;
    }();
    return *made;
  }

  // False, with nothing changed, if the exit has begun.
  template <typename Change>
  static bool before_exit(Change change) {
    const SignalsBlocked no_handler;  // One that called exit would wait for this lock.
    std::lock_guard lock(all().mutex);
    if (all().exiting) return false;
    change(all().states);
    return true;
  }

  // exit destroys no local variable. It closes only the writers that time out, because other
  // threads and later destructors may still put. Signals are heard meanwhile.
  static void flush_all() {
    before_exit([](std::set<State*>&) {
      all().exit_began = Clock::now();
      all().exiting = true;
    });
    for (State* state : all().states) {
      if (state->may_wait() && !state->closed_) state->flush_at_exit();
    }
    all().flushed = true;
  }

  // A signal handler that exits during the wait goes on with the exit functions that have not begun
  // yet. So this one puts itself back first.
  template <bool kQuick>
  static void exit_function() {
    if (all().flushed) return;
    kQuick ? std::at_quick_exit(exit_function<kQuick>) : std::atexit(exit_function<kQuick>);
    flush_all();
  }

  void flush_at_exit() {
    const Deadline deadline = deadline_in(timeout_) - (Clock::now() - all().exit_began);
    const bool flushed = !sender_->closing() && sender_->flush(deadline);
    printing_failure([&] { report(false, deadline); });
    if (!flushed) close_printing(deadline);
  }

  void close_printing(Deadline deadline) {
    const bool ended = sender_->close(deadline);
    printing_failure([&] { report_close(ended, deadline); });
  }

  void start_sender(const Options& connection, Run run, const WriterOptions& options) {
    std::future<void> started = started_.get_future();
    const SignalsBlocked no_handler;  // One that closed the writer would wait for its own thread.
    thread_ = std::thread([&, run] {
      try {
        sender_.emplace(connection, run, options, buffer_, failures_);
      } catch (...) {
        return started_.set_exception(std::current_exception());
      }
      started_.set_value();
      sender_->run();
    });
    started.wait();
    if (!sender_) thread_.join();
    started.get();
  }

  void close_by(Deadline deadline) { report_close(sender_->close(deadline), deadline); }

  void report_close(bool ended, Deadline deadline) {
    if (!ended) {
      printing_failure([&] { report(false, deadline); });
      thrower_.throw_held_up();
    }
    const SignalsBlocked no_handler;  // One that called exit would print nothing.
    closed_ = true;
    report(false, deadline);
  }

  // It doesn't allocate, as a signal handler may call it.
  void report(bool timed_out, Deadline deadline) {
    if (timed_out || failures_.any()) {
      thrower_.throw_any(timed_out, std::max(deadline, deadline_in(kLastWait)));
    }
  }

  void check(Thrower::Order order) {
    if (order.timed_out) throw Refused({Answer::unknown, "fragments wait: " + sender_->trouble()});
    failures_.throw_all(order.thread);
  }

  bool inherited() const { return process_ != getpid(); }

  void check_caller() const {
    if (inherited()) {
      throw std::logic_error("this writer was made before the fork: make a new one in the child");
    }
    if (sender_->is_this_thread()) throw std::logic_error("on_outcome can't call its own writer");
  }

  const pid_t process_ = getpid();
  const std::chrono::milliseconds timeout_;
  Buffer buffer_;
  Failures failures_;
  std::promise<void> started_;
  std::optional<Sender> sender_;
  std::thread thread_;
  Thrower thrower_;
  std::atomic<bool> closed_{false};  // Once a close has told its caller of the losses.
};

Writer::Writer(const Options& connection, Run run, WriterOptions options) {
  if (options.buffer_bytes == 0) throw std::invalid_argument("buffer_bytes must be 1 or more");
  state_ = std::make_unique<State>(connection, run, options);
}

Writer::Writer(Writer&&) noexcept = default;

Writer::~Writer() {
  // In a forked child, the thread and the fragments are the parent's. And if on_outcome has called
  // exit, its thread can't wait for itself.
  if (state_ && !(state_->may_wait() && state_->retire())) static_cast<void>(state_.release());
}

void Writer::put(const Fragment& fragment) { state_->put(fragment); }

void Writer::flush() { state_->flush(); }

void Writer::close() { state_->close(); }

}  // namespace evbuf
