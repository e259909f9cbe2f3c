#pragma once

#include <pthread.h>

#include <deque>
#include <map>
#include <mutex>

#include "buffer.hpp"
#include "failures.hpp"
#include "link.hpp"
#include "rescue.hpp"

namespace evbuf {

constexpr std::string_view kHeldUpMessage =
    "fragments may be unsaved: the writer is held up, by on_outcome or by a lock of the code that "
    "a signal interrupted";

// Batches, pipelines and resends on the thread that made it, so that it never frees another
// thread's memory. Any other thread may call all but `run`, and a signal handler all but that and
// `trouble`.
class Sender {
 public:
  Sender(const Options& connection, Run run, const WriterOptions& options, Buffer& buffer,
         Failures& failures, std::string_view rescuer);

  // In a rescuer, before `run`.
  void take_over(const Handover& handover, std::string_view cluster);

  // Returns after a `close`.
  void run();

  // Waits briefly for the first dial, as the gateway can record the end only of a writer that it
  // knows.
  void await_dial();

  bool is_this_thread() const { return pthread_equal(pthread_self(), thread_) && !ended_; }
  bool inherited() const { return process_ != getpid(); }
  bool closing() const { return give_up_at_.load() != Deadline::max(); }

  // False if, by the deadline, some fragment that was added before the call has no outcome.
  bool flush(Deadline deadline);

  // Waits until every fragment has its outcome, which at the deadline is `unknown`. False if the
  // thread is held up past that. A Rescue begins as soon as it is held up.
  bool close(Deadline deadline);

  // As `close`, for a caller that can't throw: the thread prints the losses that nobody has heard
  // of. True if no fragment is lost, but for those of which on_outcome has heard.
  bool close_printing(Deadline deadline);

  // For a program that ends. As `close_printing`, but it stays open for later puts unless it times
  // out.
  void settle_at_exit(Deadline exit_began);

  // Whether the caller can wait for the outcomes. If on_outcome has called exit, it says what that
  // costs.
  bool may_wait();

  // In a forked child, whose copy of the connection would hide its parent's death from the gateway.
  void leave_to_parent() {
    left_to_parent_ = true;
    link_.leave_to_parent();
  }

  // As `inherited` after a `fork`, but without a system call.
  bool left_to_parent() const { return left_to_parent_; }

  // Why the latest fragment that has to wait does so.
  std::string trouble();

 private:
  using Batch = std::vector<Entry*>;
  using Ended = std::vector<std::pair<Entry*, Outcome>>;

  // The fragments that wait for one group's owner, oldest first.
  struct Outage {
    Outcome latest;
    Batch entries;
  };

  // A flush, which covers the entries whose numbers are below `end`.
  struct Flush {
    std::uint64_t ticket;
    std::uint64_t end;
  };

  template <typename Condition>
  bool await_unless_held_up(Deadline deadline, Condition holds);
  template <typename Condition>
  bool close_until(Deadline deadline, Condition is_done);
  std::uint64_t ask_for_flush();

  void exchange(Batch batch);
  void greet(bool closed);
  void disconnect();
  void sign_off();
  void offer(const Batch& batch);
  std::optional<Batch> next_batch();
  void sleep(Deadline give_up_at);
  void take_entries(bool seal);
  Batch take_batch();
  void probe(Deadline now);
  Entry* take_newest(int group);
  std::vector<int> stopped_groups() const;
  bool may_make_room() const;
  bool more_is_undecided_than(std::size_t bytes) const;
  void make_room();
  void end_flight(const Outcome& outcome);
  void settle_oldest(const std::vector<Outcome>& outcomes);
  void end_wait_of(const Entry& entry);
  void resend_later(Entry* entry, const Outcome& outcome);
  void note_trouble(const Outcome& outcome);
  void report(Ended ended);
  void announce_progress();
  void warn_once(std::string_view line);
  void end();

  const pid_t process_ = getpid();
  const pthread_t thread_ = pthread_self();
  Link link_;
  const Run run_;
  const decltype(WriterOptions::on_outcome) on_outcome_;
  Buffer& buffer_;
  Failures& failures_;
  const std::int64_t writer_ = link_.worker();
  Rescue rescue_;

  // Shared.
  std::atomic<bool> left_to_parent_{false};
  std::atomic<Deadline> give_up_at_{Deadline::max()};
  std::atomic<std::uint64_t> flushes_asked_{0};
  std::atomic<std::uint64_t> flushes_done_{0};
  std::atomic<std::uint64_t> steps_{0};
  std::atomic<std::uint64_t> given_up_{0};  // These two count those that no gateway has heard of.
  std::atomic<std::uint64_t> given_up_in_doubt_{0};
  std::atomic<bool> in_on_outcome_{false};
  std::atomic<bool> reports_loss_{false};
  std::atomic<bool> prints_losses_{false};
  std::atomic<bool> sign_off_asked_{false};
  std::atomic<bool> signed_off_{false};
  std::atomic<bool> has_dialed_{false};
  std::atomic<bool> warned_{false};
  std::atomic<bool> ended_{false};
  std::mutex trouble_mutex_;
  std::string trouble_;

  // The thread's own.
  std::uint64_t taken_ = 0;
  std::uint64_t flushes_seen_ = 0;
  std::deque<Flush> flushes_;
  std::deque<Entry*> unsent_;
  std::deque<Batch> in_flight_;
  Batch to_resend_;
  std::map<int, Outage> outages_;
  Deadline resend_at_;
  Deadline dial_at_;
  Deadline probe_at_;
  Deadline greet_at_;
  std::optional<Deadline> greeting_by_;
  std::optional<Deadline> last_report_by_;
  int connections_ = 0;
  bool greeted_ = false;
  std::optional<Event> highest_saved_;
  std::chrono::milliseconds pause_;
  std::string logged_;
};

}  // namespace evbuf
