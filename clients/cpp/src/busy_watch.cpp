#include <pthread.h>

#include <atomic>
#include <evbuf/client.hpp>
#include <mutex>
#include <thread>

#include "threads.hpp"
#include "wakeup.hpp"

namespace evbuf {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kPoll{100};
constexpr milliseconds kPause{100};

// How long "clear" holds, from when it was asked for. The signal leads by a second.
constexpr milliseconds kClear{600};
constexpr Deadline kNotClear = Deadline::min();

// A gateway that is silent for this long is dialled anew.
constexpr milliseconds kSilence{1000};

// How many forks lie between the first watch and this process. Asking for its ID is a system call.
std::atomic<unsigned> forks{0};

unsigned count_forks() {
  [[maybe_unused]] static const int once = pthread_atfork(nullptr, nullptr, [] { forks++; });
  return forks;
}

Options impatient(Options options) {
  options.timeout = kSilence;
  return options;
}

}  // namespace

class BusyWatch::Follower {
 public:
  Follower(const Options& connection, std::optional<Run> run)
      : client_(impatient(connection)), run_(run) {
    const SignalsBlocked no_handler;  // One that destroyed the watch would wait for its own thread.
    thread_ = std::thread([this] { follow(); });
  }

  ~Follower() {
    stopping_ = true;
    thread_.join();
  }

  bool inherited() const { return forks_ != forks; }

  bool busy() const { return inherited() || Clock::now() >= clear_until_.load(); }

  std::optional<std::string> trouble() {
    check_caller();
    const SignalsBlocked no_handler;
    std::lock_guard lock(mutex_);
    return trouble_;
  }

  bool wait_until_clear(milliseconds wait) {
    check_caller();
    const bool clear = changed_.wait_until(deadline_in(wait), [&] { return !busy() || failed_; });
    if (failed_) std::rethrow_exception(failure_);
    return clear;
  }

 private:
  void check_caller() const {
    if (inherited()) {
      throw std::logic_error("this watch was made before the fork: make a new one in the child");
    }
  }

  void follow() {
    while (!stopping_ && !failed_) {
      try {
        const Deadline asked = Clock::now();
        const bool is_up = client_.wait_for_busy(!busy(), kPoll, run_).busy;
        set(is_up ? kNotClear : asked + kClear, std::nullopt);
      } catch (const Refused& refusal) {
        set(kNotClear, refusal.what());
        failure_ = std::current_exception();
        failed_ = !retryable(refusal.answer());
      } catch (const ConnectionError& error) {
        set(kNotClear, error.what());
      }
      changed_.notify_all();
      if (trouble_) std::this_thread::sleep_for(kPause);
    }
  }

  void set(Deadline clear_until, const std::optional<std::string>& trouble) {
    const bool is_news = trouble && trouble != trouble_;
    {
      std::lock_guard lock(mutex_);
      trouble_ = trouble;
      clear_until_ = clear_until;
    }
    if (is_news)
      warn_unless_stalled("the watch says busy, as it can't read the signal: " + *trouble);
  }

  Client client_;
  const std::optional<Run> run_;
  const unsigned forks_ = count_forks();
  std::atomic<Deadline> clear_until_{kNotClear};
  std::atomic<bool> stopping_{false};
  Wakeup changed_;
  std::exception_ptr failure_;  // Unchanged once failed_ is set.
  std::atomic<bool> failed_{false};
  std::mutex mutex_;
  std::optional<std::string> trouble_;  // Changed under the mutex.
  std::thread thread_;
};

BusyWatch::BusyWatch(const Options& connection, std::optional<Run> run)
    : follower_(std::make_unique<Follower>(connection, run)) {}

BusyWatch::BusyWatch(BusyWatch&&) noexcept = default;

BusyWatch::~BusyWatch() {
  // In a forked child, the thread is the parent's.
  if (follower_ && follower_->inherited()) static_cast<void>(follower_.release());
}

bool BusyWatch::busy() const { return follower_->busy(); }

std::optional<std::string> BusyWatch::trouble() const { return follower_->trouble(); }

bool BusyWatch::wait_until_clear(milliseconds wait) { return follower_->wait_until_clear(wait); }

}  // namespace evbuf
