#pragma once

#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <string_view>

namespace evbuf {

// Unlike a std::thread::id, it is never reused.
inline std::uint64_t thread_number() {
  static std::atomic<std::uint64_t> threads{0};
  thread_local const std::uint64_t number = ++threads;
  return number;
}

// While it lives, no signal handler runs on this thread, nor ever on a thread that it starts. A
// fault's signal still does, as it can't wait.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t blocked;
    sigfillset(&blocked);
    for (int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) sigdelset(&blocked, fault);
    pthread_sigmask(SIG_BLOCK, &blocked, &before_);
  }
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_;
};

// In one piece, so that threads' lines don't mix. It takes no lock, and doesn't allocate: a signal
// may have interrupted the program's own log line.
inline void warn(std::string_view line, std::string_view start = "evbuf: ") {
  const auto piece = [](std::string_view text) {
    return iovec{const_cast<char*>(text.data()), text.size()};
  };
  const iovec pieces[] = {piece(start), piece(line), piece("\n")};
  while (writev(STDERR_FILENO, pieces, 3) < 0 && errno == EINTR) continue;
}

// For a thread that must go on to mend the trouble. A stalled log loses the line.
inline void warn_unless_stalled(std::string_view line) {
  pollfd log{STDERR_FILENO, POLLOUT, 0};
  if (poll(&log, 1, 0) > 0) warn(line);
}

constexpr std::string_view kWriterSays = "evbuf::Writer: ";

}  // namespace evbuf
