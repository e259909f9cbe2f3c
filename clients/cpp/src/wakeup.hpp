#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "socket.hpp"

namespace evbuf {

// A condition variable without a mutex, for state that is atomic. So a signal handler may use it,
// whatever the thread that it interrupted was doing.
class Wakeup {
 public:
  // Call it after the change.
  void notify_all() {
    changes_++;
    if (sleepers_ > 0) syscall(SYS_futex, &changes_, FUTEX_WAKE_PRIVATE, INT_MAX);
  }

  // False if it doesn't hold by the deadline. Once it has held, it isn't asked again.
  template <typename Condition>
  bool wait_until(Deadline deadline, Condition holds) {
    for (;;) {
      const std::uint32_t seen = changes_;
      if (holds()) return true;
      const std::chrono::nanoseconds left = deadline - Clock::now();
      if (left.count() <= 0) return false;
      const timespec time{left.count() / 1'000'000'000, left.count() % 1'000'000'000};
      sleepers_++;
      syscall(SYS_futex, &changes_, FUTEX_WAIT_PRIVATE, seen, &time);
      sleepers_--;
    }
  }

 private:
  std::atomic<std::uint32_t> changes_{0};
  std::atomic<int> sleepers_{0};
};

}  // namespace evbuf
