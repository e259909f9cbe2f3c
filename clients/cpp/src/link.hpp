#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>

#include "socket.hpp"

namespace evbuf {

// Empty if the file is, or can't be read.
std::string password_in(const std::string& file);

// Sends commands and receives their replies in order. It dials when used, and again after a
// failure. Threads take turns, and a forked child is refused.
class Link {
 public:
  // Every call also ends by `latest`, which it asks again while it waits. With a `silence`, it
  // fails once the gateway's machine has been silent for about so long: TCP would resend ever
  // later, or wait in vain for a machine that was reset.
  explicit Link(Options options, std::function<Deadline()> latest = {},
                std::optional<std::chrono::milliseconds> silence = {});

  const Options& options() const { return options_; }

  // As the status shows it.
  std::string name() const;

  // These two never wait or allocate. The name is empty until a gateway has given it.
  std::string_view cluster() const { return knows_cluster_ ? cluster_ : std::string_view(); }
  std::uint64_t polls() const { return polls_; }

  // Before any call: takes the place of another link.
  void act_as(std::int64_t worker, std::string_view cluster);

  // From now on a gateway that reaches no cluster will do, as it passes reports on later.
  void only_report() { only_reports_ = true; }

  // Chosen at first use, so that children forked before then differ.
  std::int64_t worker();

  // Throws Refused for an error.
  Reply call(const Command& command, std::chrono::milliseconds wait = {});

  // As `call`, but on a spare connection if another thread has the turn.
  Reply call_concurrently(const Command& command);

  // As `call`, for an EV.ORDER. The gateway takes each step once it has heard that we still wait.
  Reply order(const Command& command);

  // Takes `count` encoded commands, end to end.
  std::vector<Reply> call_many(std::string_view commands, std::size_t count,
                               std::chrono::milliseconds wait = {});

  // Keeps the connection to a frozen gateway, which could not take a new one for a close.
  // Only batches and other greetings may follow.
  void greet(const Command& command);

  void send_batch(const std::vector<std::string_view>& command, std::size_t size);
  std::vector<Outcome> receive_outcomes();
  std::size_t batches_in_flight() const { return batches_in_flight_; }

  // Drops the connection, and the batches in flight.
  void close();

  // Ends another thread's call in a ConnectionError, if that has a connection.
  void interrupt();

  // Lifts `silence` from the present connection, and the timeout while a reply arrives.
  void outlast_silence();

  // In a forked child that will never destroy it: closes the child's copy of the connection.
  void leave_to_parent();

  // Whether another process used it, before a fork.
  bool inherited() const;

 private:
  std::unique_lock<std::timed_mutex> take_turn(Deadline deadline);
  std::unique_lock<std::timed_mutex> try_turn(Deadline deadline);
  std::vector<Reply> call_in_turn(std::string_view commands, std::size_t count, Deadline deadline);
  const std::vector<std::unique_ptr<Link>>& spares();
  void require_no_batches() const;
  void await_greetings(Socket& socket, const Limit& limit);

  template <typename Exchange>
  auto connected(Deadline deadline, Exchange exchange);

  void learn_cluster(std::string_view name);
  void stay_with_cluster(const Reply& reply);
  const std::string& newest_password();
  void replace_socket(std::unique_ptr<Socket> socket);
  void disconnect();
  ConnectionError failure(const std::string& reason) const;

  const Options options_;
  const std::function<Deadline()> latest_;
  const std::chrono::milliseconds silence_;
  std::atomic<std::int64_t> worker_{0};
  std::atomic<int> descriptor_{-1};  // That of socket_, without a lock.
  std::atomic<pid_t> process_{0};
  std::atomic<std::uint64_t> polls_{0};
  std::atomic<bool> knows_cluster_{false};
  std::atomic<bool> only_reports_{false};
  std::atomic<std::size_t> batches_in_flight_{0};  // The size of batch_sizes_, without a turn.

  std::timed_mutex turn_;
  std::string password_;
  std::string cluster_;      // Set once.
  std::mutex socket_mutex_;  // For changing socket_, and for using it without a turn.
  std::unique_ptr<Socket> socket_;
  std::size_t unanswered_greetings_ = 0;
  std::deque<std::size_t> batch_sizes_;
  std::uint64_t batch_sender_ = 0;

  std::once_flag spares_made_;
  std::vector<std::unique_ptr<Link>> spares_;
  std::atomic<std::size_t> waits_{0};
};

}  // namespace evbuf
