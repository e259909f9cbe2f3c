// The busy signal as a flag in memory, for a trigger that asks before every event.
#pragma once

#include <evbuf/values.hpp>

namespace evbuf {

struct Options;

// Follows the signal on a thread and a connection of its own. Client::watch_busy makes one.
//
// It says busy whenever it doesn't know: at first, when its last answer is late, and while the
// gateway or the cluster can't be reached. It then prints why. Any thread may call it. In a forked
// child it says busy, and its other calls throw.
class BusyWatch {
 public:
  BusyWatch(BusyWatch&&) noexcept;
  ~BusyWatch();

  // It only reads memory and the clock.
  bool busy() const;

  // Why the signal can't be read, if that is what holds it busy.
  std::optional<std::string> trouble() const;

  // Returns false if it is still busy after the wait. If the gateway refuses this client for good,
  // it throws Refused.
  bool wait_until_clear(std::chrono::milliseconds wait);

 private:
  friend class Client;
  class Follower;

  BusyWatch(const Options& connection, std::optional<Run> run);

  std::unique_ptr<Follower> follower_;
};

}  // namespace evbuf
