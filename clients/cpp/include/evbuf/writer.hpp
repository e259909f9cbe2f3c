// A readout's buffer: it batches, pipelines and resends on a thread of its own.
#pragma once

#include <evbuf/values.hpp>
#include <functional>

namespace evbuf {

struct Options;

struct WriterOptions {
  // Gets each fragment's final outcome, once, on the writer's thread. What it throws is passed on
  // as Lost would be. It must stay valid until close has returned, or the writer is
  // destroyed.
  std::function<void(const Fragment&, const Outcome&)> on_outcome;

  std::size_t buffer_bytes = 64 << 20;
};

// A writer's fragment that ended unsaved, or in doubt.
struct Loss {
  Event event;
  Subdetector subdetector;
  Outcome outcome;
};

// A writer without on_outcome has let go of these fragments. The answer is the first one's.
class Lost : public Refused {
 public:
  Lost(std::vector<Loss> losses, std::uint64_t count);

  const std::vector<Loss>& losses() const { return losses_; }

  // With those that are too many and too old to list: over 65,536 of one thread.
  std::uint64_t count() const { return count_; }

 private:
  std::vector<Loss> losses_;
  std::uint64_t count_;
};

// Holds each fragment until it has a final outcome. Client::writer makes one.
//
// Any thread may call it, but neither on_outcome nor a forked child may. A signal handler may call
// only try_close. If the program ends first, by exit, quick_exit or an uncaught exception, that
// waits for the outcomes and prints the losses. From then on, each put waits for its own outcome.
class Writer {
 public:
  Writer(Writer&&) noexcept;

  // Does as try_close.
  ~Writer();

  // Copies a fragment into the buffer, and then throws this thread's earlier losses. It waits for
  // room. After the timeout it throws Refused with `full`, and the fragment was not taken.
  // `type` is the event's trigger type, in a run that has types.
  void put(const Fragment& fragment, std::string_view type = {});

  // Waits for the outcomes of all that any thread had put before, and throws their losses. After
  // the timeout it throws Refused with `unknown`, and the writer keeps trying.
  void flush();

  // Keeps trying until the timeout. Fragments that are left then end in `unknown`. If the writer's
  // thread is held up for 2 s more, as by on_outcome, it throws Refused with `unknown`.
  void close();

  // As close, but false unless all that was ever put is saved, or has gone to on_outcome. It prints
  // to stderr what no call has thrown. It is async-signal-safe. If the writer's thread waits for a
  // lock that the signal interrupted, a child process saves the fragments after 2 s. on_outcome
  // then hears of them only if that thread gets to go on.
  bool try_close() noexcept;

 private:
  friend class Client;
  class State;

  Writer(const Options& connection, Run run, WriterOptions options);

  std::unique_ptr<State> state_;
};

}  // namespace evbuf
