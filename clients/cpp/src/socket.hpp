#pragma once

#include <openssl/ssl.h>

#include <evbuf/client.hpp>

#include "resp.hpp"

namespace evbuf {

using Clock = std::chrono::steady_clock;
using Deadline = Clock::time_point;

// Capped, so that the longest duration doesn't wrap round into the past.
inline Deadline deadline_in(std::chrono::milliseconds time) {
  return Clock::now() + std::min<std::chrono::milliseconds>(time, std::chrono::hours(1'000'000));
}

// A connection on which every wait ends at a deadline, in a ConnectionError.
//
// hiredis only parses here: many distributions build it without TLS, its writes raise SIGPIPE, and
// its timeouts start again at each byte or signal. Closing sends nothing, so a forked child can
// close its copy without harm to its parent.
class Socket {
 public:
  Socket(const Options& options, Deadline deadline);
  Socket(const Socket&) = delete;

  // Takes in what arrives meanwhile, so that a long pipeline can't block both ends.
  void send(std::string_view bytes, Deadline deadline);

  Reply read_reply(Deadline deadline);

  // Any thread may call it.
  void interrupt() const;

 private:
  struct Descriptor {
    int number = -1;
    void reset(int other = -1);
    ~Descriptor() { reset(); }
  };

  void connect(const Options& options, Deadline deadline);
  void start_tls(const Options& options, Deadline deadline);
  bool take_in();
  bool wait_for(short events, Deadline deadline) const;
  std::size_t transferred(long result) const;
  std::string hint() const;

  Descriptor descriptor_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  std::unique_ptr<redisReader, decltype(&redisReaderFree)> reader_;
  std::vector<char> received_;
  bool heard_ = false;
};

}  // namespace evbuf
