// A readout's buffer: it batches, pipelines and resends on a thread of its own.
#pragma once

#include <evbuf/values.hpp>
#include <functional>

namespace evbuf {

struct Options;

struct WriterOptions {
  // Gets each fragment's final outcome, once, on the writer's thread. What it throws, or without it
  // the first refusal, is thrown by the next put, flush or close.
  std::function<void(const Fragment&, const Outcome&)> on_outcome;

  std::size_t buffer_bytes = 64 << 20;
};

// Holds each fragment until it has a final outcome. Client::writer makes one.
//
// Any thread may call it, but neither on_outcome nor a forked child may.
class Writer {
 public:
  Writer(Writer&&) noexcept;

  // Closes it, and prints to stderr what close would have thrown.
  ~Writer();

  // Copies a fragment into the buffer. It waits for room, and after the timeout throws Refused with
  // `full`. If it throws, the fragment was not taken.
  void put(const Fragment& fragment);

  // Waits until every fragment has its outcome. After the timeout it throws Refused with `unknown`,
  // and the writer keeps trying.
  void flush();

  // Keeps trying until the timeout. Fragments that are left then end in `unknown`.
  void close();

 private:
  friend class Client;
  class Sender;

  Writer(const Options& connection, Run run, WriterOptions options);

  std::unique_ptr<Sender> sender_;
};

}  // namespace evbuf
