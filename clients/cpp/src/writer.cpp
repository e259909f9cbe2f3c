#include <openssl/ssl.h>
#include <unistd.h>

#include <cstdlib>
#include <evbuf/writer.hpp>
#include <set>

#include "sender.hpp"
#include "threads.hpp"

namespace evbuf {
namespace {

constexpr unsigned kSubdetectors = 4096;
constexpr std::size_t kLeastFailuresKept = 1 << 16;

template <typename Call>
void printing_failure(Call call) {
  try {
    call();
  } catch (const std::exception& error) {
    std::cerr << "evbuf::Writer: " + std::string(error.what()) + "\n";
  } catch (...) {
    std::cerr << "evbuf::Writer: on_outcome threw\n";
  }
}

}  // namespace

class Writer::State {
 public:
  State(const Options& connection, Run run, const WriterOptions& options)
      : timeout_(connection.timeout),
        buffer_(options.buffer_bytes),
        // A thread that goes on putting hears of its failures before a buffer's worth has gathered.
        failures_(std::max(kLeastFailuresKept, options.buffer_bytes / Entry::kOverheadBytes + 1)),
        sender_(connection, run, options, buffer_, failures_) {
    change_all([this](std::set<State*>& states) { states.insert(this); });
  }

  ~State() {
    change_all([this](std::set<State*>& states) { states.erase(this); });
    if (!sender_.closing()) printing_failure([this] { close(); });
    sender_.close(Clock::now());  // Another thread's close may be under way.
  }

  bool may_wait() const { return !inherited() && !sender_.is_this_thread(); }

  void put(const Fragment& fragment) {
    check_caller();
    // The gateway would refuse the whole batch that held such a key.
    if (fragment.subdetector >= kSubdetectors) {
      throw std::invalid_argument("no run has subdetector " + std::to_string(fragment.subdetector));
    }
    if (sender_.closing()) throw std::logic_error("the writer is closed");
    buffer_.free_ended();
    std::unique_ptr<Entry> entry(new Entry{fragment.event, fragment.subdetector,
                                           std::string(fragment.bytes), thread_number()});
    if (!buffer_.reserve(entry->cost(), timeout_)) {
      throw Refused({Answer::full, "the writer's buffer is full: " + sender_.trouble()});
    }
    if (!buffer_.add(std::move(entry))) throw std::logic_error("the writer is closed");
    failures_.throw_own();
  }

  void flush() {
    check_caller();
    if (!sender_.flush(deadline_in(timeout_))) {
      throw Refused({Answer::unknown, "fragments wait: " + sender_.trouble()});
    }
    failures_.throw_all();
  }

  void close() {
    check_caller();
    sender_.close(deadline_in(timeout_));
    failures_.throw_all();
  }

 private:
  // The writers that exist. It is never destroyed, as a writer may be a static too.
  struct All {
    std::mutex mutex;
    std::set<State*> states;
  };

  static All& all() {
    static All* const made = [] {
      OPENSSL_init_ssl(0, nullptr);  // First, so that its own clean-up at exit comes after ours.
      std::atexit(flush_all);
      pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); },
                     [] { all().mutex.unlock(); });
      return new All;
    }();
    return *made;
  }

  template <typename Change>
  static void change_all(Change change) {
    const SignalsBlocked no_handler;  // One that called exit would wait for this lock.
    std::lock_guard lock(all().mutex);
    change(all().states);
  }

  // exit destroys no local variable. It isn't a close, because other threads may still be putting.
  static void flush_all() {
    std::lock_guard lock(all().mutex);
    for (State* state : all().states) {
      if (state->may_wait() && !state->sender_.closing()) {
        printing_failure([state] { state->flush(); });
      }
    }
  }

  bool inherited() const { return process_ != getpid(); }

  void check_caller() const {
    if (inherited()) {
      throw std::logic_error("this writer was made before the fork: make a new one in the child");
    }
    if (sender_.is_this_thread()) throw std::logic_error("on_outcome can't call its own writer");
  }

  const pid_t process_ = getpid();
  const std::chrono::milliseconds timeout_;
  Buffer buffer_;
  Failures failures_;
  Sender sender_;
};

Writer::Writer(const Options& connection, Run run, WriterOptions options) {
  if (options.buffer_bytes == 0) throw std::invalid_argument("buffer_bytes must be 1 or more");
  state_ = std::make_unique<State>(connection, run, options);
}

Writer::Writer(Writer&&) noexcept = default;

Writer::~Writer() {
  // In a forked child, the thread and the fragments are the parent's. And if on_outcome has called
  // exit, its thread can't wait for itself.
  if (state_ && !state_->may_wait()) static_cast<void>(state_.release());
}

void Writer::put(const Fragment& fragment) { state_->put(fragment); }

void Writer::flush() { state_->flush(); }

void Writer::close() { state_->close(); }

}  // namespace evbuf
