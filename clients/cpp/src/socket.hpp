#pragma once

#include <openssl/ssl.h>

#include <algorithm>
#include <atomic>
#include <evbuf/client.hpp>
#include <functional>

#include "resp.hpp"

namespace evbuf {

using Clock = std::chrono::steady_clock;
using Deadline = Clock::time_point;

// Capped, so that the longest duration doesn't wrap round into the past.
inline Deadline deadline_in(std::chrono::milliseconds time) {
  return Clock::now() + std::min<std::chrono::milliseconds>(time, std::chrono::hours(1'000'000));
}

// Whether it names a Unix socket.
inline bool is_path(std::string_view host) { return host.rfind('/', 0) == 0; }

// When a call must end, which another thread may bring forward while it waits.
class Limit {
 public:
  // `latest`, if there is one, and `polls` must outlive this.
  Limit(Deadline deadline, const std::function<Deadline()>& latest,
        std::atomic<std::uint64_t>& polls)
      : deadline_(deadline), latest_(latest), polls_(polls) {}

  void count_poll() const { polls_.fetch_add(1, std::memory_order_relaxed); }

  Deadline deadline() const { return latest_ ? std::min(deadline_, latest_()) : deadline_; }
  bool has_passed() const { return Clock::now() >= deadline(); }

  // How long a wait may last before it looks again.
  std::chrono::milliseconds next_wait() const {
    using std::chrono::milliseconds;
    return std::clamp(std::chrono::ceil<milliseconds>(deadline() - Clock::now()), milliseconds(0),
                      milliseconds(latest_ ? 100 : 3'600'000));
  }

  void extend_to(Deadline later) { deadline_ = std::max(deadline_, later); }

  Limit first_half() const {
    return {deadline() - (deadline() - Clock::now()) / 2, latest_, polls_};
  }

 private:
  Deadline deadline_;
  const std::function<Deadline()>& latest_;
  std::atomic<std::uint64_t>& polls_;
};

// A connection on which every wait ends at its limit, in a ConnectionError.
//
// Closing sends nothing, so a forked child can close its copy without harm to its parent.
class Socket {
 public:
  // It fails once the other machine has acknowledged nothing for `silence`, unless that is 0.
  // A gateway that only stops reading still acknowledges, which TCP_USER_TIMEOUT would ignore.
  Socket(const Options& options, std::chrono::milliseconds silence, const Limit& limit);
  Socket(const Socket&) = delete;

  // Takes in what arrives meanwhile, so that a long pipeline can't block both ends.
  void send(std::string_view bytes, const Limit& limit);

  // The same for pieces end to end, which only TLS needs copied.
  void send(const std::vector<std::string_view>& pieces, const Limit& limit);

  Reply read_reply(Limit limit);

  // Whether the other machine has acknowledged all that was sent.
  bool is_delivered() const;

  // From now on, `read_reply` also waits until so long after its last bytes came.
  void outlast_silence(std::chrono::milliseconds patience);

  int descriptor() const { return descriptor_.number; }

  // Any thread may call it.
  void interrupt() const;

 private:
  struct Descriptor {
    int number = -1;
    void reset(int other = -1);
    ~Descriptor() { reset(); }
  };

  void connect(const Options& options, const Limit& limit);
  void connect_to_path(const std::string& path);
  void require_trusted(const std::string& path) const;
  void start_tls(const Options& options, const Limit& limit);
  bool take_in();
  bool wait_for(short events, const Limit& limit) const;
  std::size_t transferred(long result) const;
  std::string hint() const;

  Descriptor descriptor_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  ReplyReader reader_;
  std::string joined_;
  std::chrono::milliseconds silence_;
  std::optional<std::chrono::milliseconds> patience_;
  bool may_lack_tls_ = true;
};

}  // namespace evbuf
