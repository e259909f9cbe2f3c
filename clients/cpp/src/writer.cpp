#include <unistd.h>

#include <condition_variable>
#include <evbuf/writer.hpp>
#include <iostream>
#include <thread>
#include <utility>

#include "link.hpp"

namespace evbuf {
namespace {

using std::chrono::milliseconds;

constexpr unsigned kSubdetectors = 4096;
constexpr std::size_t kOverheadBytes = 128;  // So that empty fragments count too.
constexpr std::size_t kBatchFragments = 512;
constexpr std::size_t kBatchBytes = 2 << 20;
constexpr std::size_t kBatchesInFlight = 8;
constexpr milliseconds kFirstPause{20};
constexpr milliseconds kLongestPause{1000};

struct Entry {
  Event event;
  Subdetector subdetector;
  std::string bytes;
  bool in_doubt = false;

  Fragment fragment() const { return {event, subdetector, bytes}; }
  std::size_t cost() const { return bytes.size() + kOverheadBytes; }
};

using Batch = std::vector<Entry>;
using Ended = std::vector<std::pair<Entry, Outcome>>;

}  // namespace

class Writer::Sender {
 public:
  Sender(const Options& connection, Run run, WriterOptions options)
      : link_(connection), run_(run), options_(std::move(options)) {
    if (options_.buffer_bytes == 0) throw std::invalid_argument("buffer_bytes must be 1 or more");
    thread_ = std::thread([this] { send_all(); });
  }

  bool inherited() const { return process_ != getpid(); }

  void put(const Fragment& fragment) {
    check_caller();
    // The gateway would refuse the whole batch that held such a key.
    if (fragment.subdetector >= kSubdetectors) {
      throw std::invalid_argument("no run has subdetector " + std::to_string(fragment.subdetector));
    }
    Entry entry{fragment.event, fragment.subdetector, std::string(fragment.bytes)};
    const std::size_t cost = entry.cost();
    std::unique_lock lock(mutex_);
    if (!wait(lock, [&] { return held_ == 0 || held_bytes_ + cost <= options_.buffer_bytes; })) {
      throw Refused({Answer::full, "the writer's buffer is full: " + trouble_});
    }
    throw_failure();
    if (closing()) throw std::logic_error("the writer is closed");
    unsent_.push_back(std::move(entry));
    held_++;
    held_bytes_ += cost;
    if (unsent_.size() == 1) changed_.notify_all();
  }

  void flush() {
    check_caller();
    std::unique_lock lock(mutex_);
    const bool done = wait(lock, [&] { return held_ == 0; });
    throw_failure();
    if (!done) {
      throw Refused({Answer::unknown, std::to_string(held_) + " fragments wait: " + trouble_});
    }
  }

  void close() {
    check_caller();
    std::unique_lock lock(mutex_);
    if (!closing()) give_up_at_ = deadline_in(link_.options().timeout);
    changed_.notify_all();
    lock.unlock();
    std::call_once(joined_, [&] { thread_.join(); });
    lock.lock();
    throw_failure();
  }

 private:
  void check_caller() const {
    if (inherited()) {
      throw std::logic_error("this writer was made before the fork: make a new one in the child");
    }
    if (sending_ == this) throw std::logic_error("on_outcome can't call its own writer");
  }

  template <typename Condition>
  bool wait(std::unique_lock<std::mutex>& lock, Condition holds) {
    return holds() || changed_.wait_until(lock, deadline_in(link_.options().timeout), holds);
  }

  bool closing() const { return give_up_at_.load() != Deadline::max(); }

  void throw_failure() {
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }

  void send_all() {
    sending_ = this;
    while (std::optional<Batch> batch = next_batch()) {
      try {
        if (batch->empty()) {
          std::vector<Outcome> outcomes = link_.receive_outcomes(give_up_at_);
          settle_oldest(outcomes);
        } else {
          send(in_flight_.emplace_back(std::move(*batch)));
        }
      } catch (const Refused& refusal) {  // Of the password.
        end_flight({refusal.answer(), refusal.what()});
      } catch (const ConnectionError& error) {
        end_flight({Answer::unknown, error.what()});
        dial_at_ = resend_at_;
      }
    }
    const Outcome outcome{Answer::unknown, "the writer was closed first: " + trouble_};
    Ended left;
    for (Batch& batch : in_flight_) {
      for (Entry& entry : batch) left.emplace_back(std::move(entry), outcome);
    }
    for (Entry& entry : to_resend_) left.emplace_back(std::move(entry), outcome);
    for (Entry& entry : unsent_) left.emplace_back(std::move(entry), outcome);
    report(left);
  }

  // Waits for work: a batch to send, an empty one to receive instead, or none to end.
  std::optional<Batch> next_batch() {
    for (std::unique_lock lock(mutex_);;) {
      const Deadline now = Clock::now();
      if (now >= give_up_at_.load() || (closing() && held_ == 0)) return std::nullopt;
      if (now >= resend_at_) {
        // Behind the fresh ones, which may complete the events that fill the cluster.
        std::move(to_resend_.begin(), to_resend_.end(), std::back_inserter(unsent_));
        to_resend_.clear();
      }
      if (!unsent_.empty() && now >= dial_at_ && in_flight_.size() < kBatchesInFlight) {
        return take_batch();
      }
      if (!in_flight_.empty()) return Batch();
      const Deadline due = to_resend_.empty() ? now + std::chrono::hours(1) : resend_at_;
      changed_.wait_until(lock, std::min(due, give_up_at_.load()));
    }
  }

  Batch take_batch() {
    Batch batch;
    std::size_t bytes = 0;
    do {
      bytes += batch.emplace_back(std::move(unsent_.front())).cost();
      unsent_.pop_front();
    } while (!unsent_.empty() && bytes + unsent_.front().cost() <= kBatchBytes &&
             batch.size() < kBatchFragments);
    return batch;
  }

  void send(const Batch& batch) {
    std::vector<Fragment> fragments;
    for (const Entry& entry : batch) fragments.push_back(entry.fragment());
    link_.send_batch(put_command(run_, fragments), batch.size(), give_up_at_);
  }

  void end_flight(const Outcome& outcome) {
    while (!in_flight_.empty()) settle_oldest(std::vector(in_flight_.front().size(), outcome));
  }

  void settle_oldest(const std::vector<Outcome>& outcomes) {
    Batch batch = std::move(in_flight_.front());
    in_flight_.pop_front();
    Ended ended;
    for (std::size_t i = 0; i < batch.size(); i++) {
      Outcome outcome = outcomes[i];
      if (retryable(outcome.answer)) {
        resend_later(std::move(batch[i]), outcome);
        continue;
      }
      if (outcome.ok()) pause_ = kFirstPause;
      if (batch[i].in_doubt && outcome.answer == Answer::denied) outcome.answer = Answer::unknown;
      ended.emplace_back(std::move(batch[i]), std::move(outcome));
    }
    report(ended);
  }

  void resend_later(Entry entry, const Outcome& outcome) {
    if (to_resend_.empty()) {
      resend_at_ = Clock::now() + pause_;
      pause_ = std::min(2 * pause_, kLongestPause);
      std::lock_guard lock(mutex_);
      trouble_ = Refused(outcome).what();
    }
    entry.in_doubt |= outcome.answer == Answer::unknown;
    to_resend_.push_back(std::move(entry));
  }

  void report(const Ended& ended) {
    std::exception_ptr failure;
    std::size_t bytes = 0;
    for (const auto& [entry, outcome] : ended) {
      bytes += entry.cost();
      if (options_.on_outcome) {
        try {
          options_.on_outcome(entry.fragment(), outcome);
        } catch (...) {
          if (!failure) failure = std::current_exception();
        }
      } else if (!outcome.ok() && !failure) {
        failure = std::make_exception_ptr(Refused(
            {outcome.answer, "event " + std::to_string(entry.event) + ", subdetector " +
                                 std::to_string(entry.subdetector) + ": " + outcome.message}));
      }
    }
    std::lock_guard lock(mutex_);
    if (!failure_) failure_ = failure;
    held_ -= ended.size();
    held_bytes_ -= bytes;
    changed_.notify_all();
  }

  // The sender whose thread this is.
  static inline thread_local const Sender* sending_ = nullptr;

  Link link_;
  const Run run_;
  const WriterOptions options_;
  const pid_t process_ = getpid();

  // Shared, and changed under the mutex.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Entry> unsent_;
  std::size_t held_ = 0;
  std::size_t held_bytes_ = 0;
  std::string trouble_ = "the gateway has not answered yet";
  std::exception_ptr failure_;
  std::atomic<Deadline> give_up_at_{Deadline::max()};

  // The sending thread's own.
  std::deque<Batch> in_flight_;
  Batch to_resend_;
  Deadline resend_at_;
  Deadline dial_at_;
  milliseconds pause_ = kFirstPause;

  std::once_flag joined_;
  std::thread thread_;
};

Writer::Writer(const Options& connection, Run run, WriterOptions options)
    : sender_(std::make_unique<Sender>(connection, run, std::move(options))) {}

Writer::Writer(Writer&&) noexcept = default;

Writer::~Writer() {
  // In a forked child, the thread and the fragments are the parent's.
  if (sender_ && sender_->inherited()) static_cast<void>(sender_.release());
  try {
    if (sender_) close();
  } catch (const std::exception& error) {
    std::cerr << "evbuf::Writer: " << error.what() << '\n';
  }
}

void Writer::put(const Fragment& fragment) { sender_->put(fragment); }

void Writer::flush() { sender_->flush(); }

void Writer::close() { sender_->close(); }

}  // namespace evbuf
