// A worker loop: it claims in batches, runs a handler, renews leases and sends the verdicts.
#pragma once

#include <evbuf/values.hpp>
#include <exception>
#include <functional>

namespace evbuf {

struct Options;

// Runs on a slot's thread, and says what to do with the event. Without an action, nothing is sent
// and the lease is renewed no more. If it throws, the event is released.
using Handler = std::function<std::optional<Action>(const Claim&)>;

struct WorkerOptions {
  unsigned slots = 1;  // The most events that are being handled at once.
  std::chrono::milliseconds lease{30'000};
  // Renewal ends then, so that a hung handler can't keep an event for ever.
  std::chrono::milliseconds longest_hold{600'000};
  Selection subdetectors;
  bool kept = false;  // Claims kept events, as an archiver does, and not ready ones.
  std::optional<Runs> runs = std::nullopt;  // Takes only their events.

  // Gets each verdict's final outcome, one at a time and on a thread of its own. Without it,
  // refusals go to stderr.
  std::function<void(const Action&, const Outcome&)> on_outcome;

  // Gets what the handler threw, on the same thread. Without it, that goes to stderr.
  std::function<void(const Claim&, std::exception_ptr)> on_error;

  std::string stage{};               // The filter stage to claim in. Empty for the first.
  std::vector<std::string> types{};  // Takes only events of these trigger types, if any.
};

// Runs from its making by Client::work. In a forked child its threads and claims are the parent's:
// stop and the destructor do nothing, and wait throws std::logic_error.
class Worker {
 public:
  Worker(Worker&&) noexcept;

  // Stops it and waits, and prints to stderr what wait would have thrown.
  ~Worker();

  // Claims no more, and gives back what no handler has begun. Any thread or signal handler may
  // call it.
  void stop();

  // Returns once it has stopped and every verdict is answered. It throws what stopped it, if that
  // was a claim's final refusal or a callback's exception. Not for the worker's own threads.
  void wait();

 private:
  friend class Client;
  friend class Source;
  class Loop;

  Worker(const Options& connection, std::int64_t name, Handler handler, WorkerOptions options);

  Loop& own_loop() const;

  std::unique_ptr<Loop> loop_;
};

// A worker loop for a program that asks for its next event. An event has one of the loop's slots
// while it waits for `next`, and from then until `done`. Any thread may call it.
class Source {
 public:
  // Waits for an event, and gives none once the source is stopped, or after the wait. It throws
  // what stopped the source, as Worker::wait does.
  [[nodiscard]] std::optional<Claim> next();
  [[nodiscard]] std::optional<Claim> next(std::chrono::milliseconds wait);

  // Gives the verdict on an event from `next`. Its outcome goes to on_outcome.
  void done(Action verdict);

  // Claims no more, and gives back what `next` hasn't given out. Verdicts may follow. A signal
  // handler may call it.
  void stop() { worker_.stop(); }

  // Whether `next` will give no more.
  bool stopping() const;

  // Stops, releases the events that lack a verdict, and waits as Worker::wait does. The destructor
  // does the same, but can only print a failure.
  void close();

 private:
  friend class Client;

  explicit Source(Worker worker) : worker_(std::move(worker)) {}

  Worker worker_;
};

}  // namespace evbuf
