#include <cerrno>
#include <evbuf/writer.hpp>
#include <future>
#include <thread>

#include "exit.hpp"
#include "sender.hpp"
#include "threads.hpp"

namespace evbuf {
namespace {

constexpr unsigned kSubdetectors = 4096;
constexpr std::size_t kLeastFailuresKept = 1 << 16;

}  // namespace

class Writer::State {
 public:
  State(const Options& connection, Run run, const WriterOptions& options)
      : timeout_(connection.timeout),
        buffer_(options.buffer_bytes),
        // A thread that goes on putting hears of its failures before a buffer's worth has gathered.
        failures_(std::max(kLeastFailuresKept, options.buffer_bytes / Entry::kOverheadBytes + 1)) {
    start_sender(connection, run, options);
    listing_.emplace(*sender_);
    sender_->await_dial();
  }

  // Closes it and ends its sender. False if it must not be freed: the exit may be looking at it, or
  // its thread is a parent process's, or is this one.
  bool retire() {
    if (!sender_->may_wait()) return false;
    try_close();
    thread_.join();
    if (failures_.any()) failures_.print_untold();  // If it ended late, after a close had given up.
    return listing_->remove();
  }

  void put(const Fragment& fragment, std::string_view type) {
    check_caller();
    // The gateway would refuse the whole batch that held such a key.
    if (fragment.subdetector >= kSubdetectors) {
      throw std::invalid_argument("no run has subdetector " + std::to_string(fragment.subdetector));
    }
    if (sender_->closing()) throw std::logic_error("the writer is closed");
    precede_terminate_handler();
    std::unique_ptr<Entry> entry = buffer_.make_entry(fragment, type, thread_number());
    if (!buffer_.reserve(entry->cost(), timeout_)) {
      throw Refused({Answer::full, "the writer's buffer is full: " + sender_->trouble()});
    }
    if (!buffer_.add(std::move(entry))) throw std::logic_error("the writer is closed");
    // Nothing else will wait for this one. The order matters: a put that sees no exit is flushed.
    if (exit_has_begun() && !sender_->flush(deadline_in(timeout_))) close_by(Clock::now());
    failures_.throw_own();
  }

  void flush() {
    check_caller();
    if (!sender_->flush(deadline_in(timeout_))) {
      throw Refused({Answer::unknown, "fragments wait: " + sender_->trouble()});
    }
    failures_.throw_all();
  }

  void close() {
    check_caller();
    close_by(deadline_in(timeout_));
  }

  bool try_close() {
    const int interrupted_error = errno;
    const bool lost_none = sender_->may_wait() && sender_->close_printing(deadline_in(timeout_));
    errno = interrupted_error;
    return lost_none;
  }

 private:
  void start_sender(const Options& connection, Run run, const WriterOptions& options) {
    std::future<void> started = started_.get_future();
    const SignalsBlocked no_handler;  // One that closed the writer would wait for its own thread.
    thread_ = std::thread([&, run] {
      try {
        sender_.emplace(connection, run, options, buffer_, failures_, rescuer_program());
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

  void close_by(Deadline deadline) {
    if (!sender_->close(deadline)) {
      failures_.print_untold();
      throw Refused({Answer::unknown, std::string(kHeldUpMessage)});
    }
    failures_.throw_all();
  }

  void check_caller() const {
    if (sender_->left_to_parent()) {
      throw std::logic_error("this writer was made before the fork: make a new one in the child");
    }
    if (sender_->is_this_thread()) throw std::logic_error("on_outcome can't call its own writer");
  }

  const std::chrono::milliseconds timeout_;
  Buffer buffer_;
  Failures failures_;
  std::promise<void> started_;
  std::optional<Sender> sender_;
  std::thread thread_;
  std::optional<ExitListing> listing_;
};

Writer::Writer(const Options& connection, Run run, WriterOptions options) {
  if (options.buffer_bytes == 0) throw std::invalid_argument("buffer_bytes must be 1 or more");
  state_ = std::make_unique<State>(connection, run, options);
}

Writer::Writer(Writer&&) noexcept = default;

Writer::~Writer() {
  if (state_ && !state_->retire()) static_cast<void>(state_.release());
}

void Writer::put(const Fragment& fragment, std::string_view type) { state_->put(fragment, type); }

void Writer::flush() { state_->flush(); }

void Writer::close() { state_->close(); }

bool Writer::try_close() noexcept { return state_->try_close(); }

}  // namespace evbuf
