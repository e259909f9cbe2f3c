#include <algorithm>
#include <condition_variable>
#include <iostream>
#include <list>
#include <thread>
#include <utility>

#include "claims.hpp"

namespace evbuf {
namespace {

using namespace std::chrono_literals;

// Short, since a waiting claim notices neither a stop nor slots that fall free.
constexpr auto kClaimWait = 500ms;
constexpr unsigned kMaxClaim = 256;
// It claims once one slot in this many is free, or a slot has been free for the linger.
constexpr unsigned kRefillFraction = 4;
constexpr auto kLinger = 100ms;
constexpr auto kRetry = 100ms;
constexpr int kRenewalsPerLease = 3;
// A shorter lease leaves no time to gather its actions.
constexpr auto kGatherFromLease = 3s;
constexpr Deadline kNever = Deadline::max();

// A claim, from its arrival until its verdict is answered.
struct Hold {
  Action renewal;
  Deadline renew_until;
  Deadline renew_at = kNever;
  bool handled = false;
  std::optional<Action> verdict = std::nullopt;
  Deadline give_up_at = kNever;
};

void print(const std::string& what, const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& known) {
    std::cerr << "evbuf: " + what + ": " + known.what() + "\n";
  } catch (...) {
    std::cerr << "evbuf: " + what + "\n";
  }
}

void print_refusal(const Action& verdict, const Outcome& outcome) {
  if (outcome.ok()) return;
  print("the verdict on event " + std::to_string(verdict.event) + " failed",
        std::make_exception_ptr(Refused(outcome)));
}

void print_error(const Claim& claim, std::exception_ptr error) {
  print("the handler failed on event " + std::to_string(claim.event), error);
}

}  // namespace

class Worker::Loop {
 public:
  Loop(const Options& connection, std::int64_t name, Handler handler, WorkerOptions options)
      : name_(name),
        handler_(std::move(handler)),
        options_(std::move(options)),
        claim_link_(connection),
        action_link_(connection),
        free_(options_.slots) {
    if (options_.slots < 1) throw std::invalid_argument("a worker needs a slot or more");
    if (!options_.on_outcome) options_.on_outcome = print_refusal;
    if (!options_.on_error) options_.on_error = print_error;
    try {
      threads_.emplace_back([this] { keep_sending(); });
      for (unsigned i = 0; i < options_.slots; i++) {
        threads_.emplace_back([this] {
          while (handle_next()) continue;
        });
      }
      threads_.emplace_back([this] { keep_claiming(); });
    } catch (...) {
      end_claiming();
      wait();
      throw;
    }
  }

  void stop() {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    slot_freed_.notify_one();
  }

  void wait() {
    const std::lock_guard lock(joining_);
    for (std::thread& thread : std::exchange(threads_, {})) thread.join();
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }

 private:
  using Holds = std::list<Hold>;

  struct Due {
    std::vector<Holds::iterator> holds;
    std::vector<Action> actions;
    std::size_t renewals = 0;  // They come first.
  };

  // Runs a step, and stops the worker with whatever it throws.
  template <typename Step>
  void guard(Step step) {
    try {
      step();
    } catch (...) {
      stop();
      const std::lock_guard lock(mutex_);
      if (!failure_) failure_ = std::current_exception();
    }
  }

  void keep_claiming() {
    guard([this] {
      while (unsigned count = await_room()) take(try_claim(count));
    });
    end_claiming();
  }

  void end_claiming() {
    const std::lock_guard lock(mutex_);
    claiming_ = false;
    event_came_.notify_all();
    action_due_.notify_one();
  }

  // How many events to claim, or 0 once it is stopping.
  unsigned await_room() {
    const unsigned enough = std::min(kMaxClaim, options_.slots / kRefillFraction);
    std::unique_lock lock(mutex_);
    slot_freed_.wait(lock, [&] { return stopping_ || free_ > 0; });
    slot_freed_.wait_for(lock, kLinger, [&] { return stopping_ || free_ >= enough; });
    return stopping_ ? 0 : std::min(free_, kMaxClaim);
  }

  std::vector<Claim> try_claim(unsigned count) {
    try {
      return claim_on(
          claim_link_, name_,
          {count, options_.lease, kClaimWait, options_.subdetectors, options_.kept, options_.runs});
    } catch (const Refused& refusal) {
      if (!retryable(refusal.answer())) throw;
      print("can't claim", std::current_exception());
    } catch (const ConnectionError&) {
      print("can't claim", std::current_exception());
    }
    std::unique_lock lock(mutex_);
    slot_freed_.wait_for(lock, kClaimWait, [&] { return stopping_.load(); });
    return {};
  }

  void take(std::vector<Claim> claims) {
    const std::lock_guard lock(mutex_);
    for (Claim& claim : claims) {
      const auto hold = holds_.insert(
          holds_.end(), {{Action::Kind::renew, claim}, deadline_in(options_.longest_hold)});
      plan_renewal(*hold, Clock::now());
      unstarted_.emplace_back(std::move(claim), hold);
      free_--;
      event_came_.notify_one();
    }
    action_due_.notify_one();
  }

  void plan_renewal(Hold& hold, Deadline renewed) const {
    const Deadline due = renewed + options_.lease / kRenewalsPerLease;
    hold.renew_at = due < hold.renew_until ? due : kNever;
  }

  bool handle_next() {
    std::unique_lock lock(mutex_);
    event_came_.wait(lock, [&] { return !unstarted_.empty() || !claiming_; });
    if (unstarted_.empty()) return false;
    const auto [claim, hold] = std::move(unstarted_.front());
    unstarted_.pop_front();
    lock.unlock();
    std::optional<Action> verdict = decide(claim);
    lock.lock();
    hold->handled = true;
    hold->verdict = std::move(verdict);
    hold->give_up_at = deadline_in(action_link_.options().timeout);
    free_++;
    slot_freed_.notify_one();
    action_due_.notify_one();
    return true;
  }

  std::optional<Action> decide(const Claim& claim) {
    if (stopping_) return Action(Action::Kind::give_back, claim);
    try {
      return handler_(claim);
    } catch (...) {
      guard([&] { options_.on_error(claim, std::current_exception()); });
      return Action(Action::Kind::release, claim);
    }
  }

  void keep_sending() {
    for (Due due; !(due = await_actions()).actions.empty();) {
      const Deadline sent = Clock::now();
      const std::vector<Outcome> outcomes = send(due.actions);
      bool again = false;
      for (std::size_t i = 0; i < outcomes.size(); i++) {
        Hold& hold = *due.holds[i];
        std::unique_lock lock(mutex_);
        if (retryable(outcomes[i].answer) && Clock::now() < hold.give_up_at) {
          again = true;
        } else if (i < due.renewals) {
          if (!outcomes[i].ok()) hold.renew_until = sent;
          plan_renewal(hold, sent);
        } else {
          holds_.erase(due.holds[i]);
          lock.unlock();
          guard([&] { options_.on_outcome(due.actions[i], outcomes[i]); });
        }
      }
      if (again) std::this_thread::sleep_for(kRetry);
    }
  }

  // The renewals that are due and the verdicts, or none once all is over. They go kind by kind, as
  // the gateway runs only neighbours of one kind at once.
  Due await_actions() {
    std::unique_lock lock(mutex_);
    for (Due due;;) {
      holds_.remove_if([](const Hold& hold) { return hold.handled && !hold.verdict; });
      const Deadline now = Clock::now();
      Deadline next = now + 1h;
      for (auto hold = holds_.begin(); hold != holds_.end(); ++hold) {
        next = std::min(next, hold->renew_at);
        if (hold->handled || hold->renew_at > now) continue;
        due.holds.push_back(hold);
        due.actions.push_back(hold->renewal);
      }
      due.renewals = due.actions.size();
      for (auto hold = holds_.begin(); hold != holds_.end(); ++hold) {
        if (!hold->verdict) continue;
        due.holds.push_back(hold);
        due.actions.push_back(*hold->verdict);
      }
      if (!due.actions.empty() || (holds_.empty() && !claiming_)) return due;
      action_due_.wait_until(lock, next);
    }
  }

  std::vector<Outcome> send(const std::vector<Action>& actions) {
    Outcome failed{Answer::unknown, {}};
    try {
      return act_on(action_link_, actions, options_.lease >= kGatherFromLease && !stopping_);
    } catch (const Refused& refusal) {
      failed = {refusal.answer(), refusal.what()};
    } catch (const std::exception& error) {
      failed.message = error.what();
    }
    return std::vector<Outcome>(actions.size(), failed);
  }

  const std::int64_t name_;
  const Handler handler_;
  WorkerOptions options_;
  Link claim_link_;
  Link action_link_;

  std::mutex mutex_;
  std::condition_variable slot_freed_;
  std::condition_variable event_came_;
  std::condition_variable action_due_;
  Holds holds_;  // Only the sending thread removes them.
  std::deque<std::pair<Claim, Holds::iterator>> unstarted_;
  unsigned free_;
  std::atomic<bool> stopping_{false};
  bool claiming_ = true;
  std::exception_ptr failure_;

  std::mutex joining_;
  std::vector<std::thread> threads_;
};

Worker::Worker(const Options& connection, std::int64_t name, Handler handler, WorkerOptions options)
    : loop_(std::make_unique<Loop>(connection, name, std::move(handler), std::move(options))) {}

Worker::Worker(Worker&&) noexcept = default;

Worker::~Worker() {
  if (!loop_) return;
  try {
    stop();
    wait();
  } catch (...) {
    print("a worker failed", std::current_exception());
  }
}

void Worker::stop() { loop_->stop(); }

void Worker::wait() { loop_->wait(); }

}  // namespace evbuf
