#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <evbuf/client.hpp>
#include <mutex>
#include <thread>

#include "socket.hpp"

namespace evbuf {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kPoll{250};
constexpr milliseconds kPause{100};

// A gateway that is silent for this long can't be counted on to pass a rise on in time.
constexpr milliseconds kSilence{1000};

Options impatient(Options options) {
  options.timeout = kSilence;
  return options;
}

}  // namespace

class BusyWatch::Follower {
 public:
  explicit Follower(const Options& connection)
      : client_(impatient(connection)), thread_([this] { follow(); }) {}

  ~Follower() {
    stopping_ = true;
    thread_.join();
  }

  bool inherited() const { return process_ != getpid(); }

  bool busy() const { return busy_; }

  bool wait_until_clear(milliseconds wait) {
    if (inherited()) {
      throw std::logic_error("this watch was made before the fork: make a new one in the child");
    }
    std::unique_lock lock(mutex_);
    const bool clear =
        changed_.wait_until(lock, deadline_in(wait), [&] { return !busy_ || failure_; });
    if (failure_) std::rethrow_exception(failure_);
    return clear;
  }

 private:
  void follow() {
    while (!stopping_) {
      try {
        set(client_.wait_for_busy(!busy_, kPoll).busy);
        continue;
      } catch (const Refused& refusal) {
        if (!retryable(refusal.answer())) return set(true, std::current_exception());
      } catch (const ConnectionError&) {
      }
      set(true);
      std::this_thread::sleep_for(kPause);
    }
  }

  void set(bool busy, std::exception_ptr failure = nullptr) {
    std::lock_guard lock(mutex_);
    busy_ = busy;
    failure_ = failure;
    changed_.notify_all();
  }

  Client client_;
  const pid_t process_ = getpid();
  std::atomic<bool> busy_{true};
  std::atomic<bool> stopping_{false};
  std::mutex mutex_;
  std::condition_variable changed_;
  std::exception_ptr failure_;
  std::thread thread_;
};

BusyWatch::BusyWatch(const Options& connection)
    : follower_(std::make_unique<Follower>(connection)) {}

BusyWatch::BusyWatch(BusyWatch&&) noexcept = default;

BusyWatch::~BusyWatch() {
  // In a forked child, the thread is the parent's.
  if (follower_ && follower_->inherited()) static_cast<void>(follower_.release());
}

bool BusyWatch::busy() const { return follower_->busy(); }

bool BusyWatch::wait_until_clear(milliseconds wait) { return follower_->wait_until_clear(wait); }

}  // namespace evbuf
