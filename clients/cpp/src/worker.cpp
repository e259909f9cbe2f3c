// A worker loop's threads. The gateway claims, renews and resends for it, while it hears from it.
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <thread>
#include <utility>
#include <variant>

#include "claims.hpp"
#include "threads.hpp"
#include "wakeup.hpp"

namespace evbuf {
namespace {

using namespace std::chrono_literals;
using Token = std::int64_t;

// How long the gateway waits for news.
constexpr auto kNextWait = 1s;
constexpr auto kRetry = 100ms;
constexpr int kHeartbeatsPerStall = 3;

// A stall lengthens the leases for so many times its own length.
constexpr int kStallsRemembered = 12;

// A gateway that returns after four fifths of a lease must be reached within a tenth of one.
constexpr int kDialsPerLease = 20;

// No claim has this token. Its outcome is the refusal that has stopped the gateway's loop.
constexpr Token kLoopsToken = 0;

// A claim, from its arrival until on_outcome has returned.
struct Hold {
  Run run;
  Event event;
  std::optional<Action> verdict = std::nullopt;
  bool begun = false;
  bool answered = false;
  bool surplus = false;                    // It found no slot, so the program hears nothing of it.
  Clock::time_point since = Clock::now();  // Its arrival, and then its handler's end.
};

// What the gateway is told: a word, a verdict, the token of a claim that is done with, or a stall.
using News = std::variant<std::string_view, Action, Token, std::chrono::milliseconds>;

std::string command_for(std::int64_t loop, const News& news) {
  Command command("EV.TELL", loop);
  if (const auto* verdict = std::get_if<Action>(&news)) {
    add_action(command, *verdict);
  } else if (const auto* done = std::get_if<Token>(&news)) {
    command.add("DONE", *done);
  } else if (const auto* stall = std::get_if<std::chrono::milliseconds>(&news)) {
    command.add("STALLED", stall->count());
  } else {
    command.add(std::get<std::string_view>(news));
  }
  return command.encoded();
}

std::string open_command(const WorkerOptions& options, std::int64_t worker,
                         std::chrono::milliseconds timeout) {
  const std::vector<std::string> words = words_for({1,
                                                    options.lease,
                                                    {},
                                                    options.subdetectors,
                                                    options.kept,
                                                    options.runs,
                                                    options.stage,
                                                    options.types},
                                                   worker);
  // The rest of the timeout is for the gateway's last try.
  Command command("EV.WORK", options.slots, "AHEAD", "HOLD", options.longest_hold.count(),
                  "PATIENCE", timeout.count() / 2);
  for (const std::string& word : words) command.add(word);
  return command.encoded();
}

void print(const std::string& what, const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& known) {
    warn(what + ": " + known.what());
  } catch (...) {
    warn(what);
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

// Without a handler it is a source's, whose program takes the events and gives the verdicts.
class Worker::Loop {
 public:
  Loop(const Options& connection, std::int64_t name, Handler handler, WorkerOptions options)
      : handler_(std::move(handler)),
        options_(std::move(options)),
        timeout_(connection.timeout),
        open_command_(open_command(options_, name, timeout_)),
        news_link_(connection, {}, options_.lease / kDialsPerLease),
        tell_link_(connection, {}, options_.lease / kDialsPerLease) {
    if (options_.slots < 1) throw std::invalid_argument("a worker needs a slot or more");
    if (!options_.on_outcome) options_.on_outcome = print_refusal;
    if (!options_.on_error) options_.on_error = print_error;
    try {
      for (unsigned i = 0; handler_ && i < options_.slots; i++) repeat(&Loop::handle_next);
      repeat(&Loop::report_next);
      repeat(&Loop::tell_next);
      threads_.emplace_back([this] {
        guard([this] { receive_all(); });
        end();
      });
    } catch (...) {
      end();
      wait();
      throw;
    }
  }

  bool inherited() const { return process_ != getpid(); }

  // Without the mutex, which the thread that a signal has interrupted may hold.
  void stop() {
    Deadline never = Deadline::max();
    give_up_at_.compare_exchange_strong(never, deadline_in(timeout_));
    stopping_ = true;
    more_to_tell_.notify_all();
    next_may_go_on_.notify_all();
  }

  bool stopping() const { return stopping_; }

  void wait() {
    if (serves_ == this) throw std::logic_error("a worker's own threads can't wait for its end");
    const std::lock_guard joining(joining_);
    for (std::thread& thread : std::exchange(threads_, {})) thread.join();
    const std::lock_guard lock(mutex_);
    if (!failure_thrown_) throw_failure();
  }

  std::optional<Claim> next(Deadline deadline) {
    std::optional<Claim> claim;
    next_may_go_on_.wait_until(deadline, [&] {
      const std::lock_guard lock(mutex_);
      throw_failure();
      give_back_untaken();
      if (stopping_) return true;
      set_paused(false);
      if (!unstarted_.empty() && running_ < options_.slots) claim = begin();
      return claim.has_value();
    });
    return claim;
  }

  void done(Action verdict) {
    if (verdict.kind == Action::Kind::renew) throw std::invalid_argument("a renewal is no verdict");
    const std::lock_guard lock(mutex_);
    const auto found = holds_.find(verdict.token);
    if (found == holds_.end() || !found->second.begun || found->second.verdict ||
        found->second.run != verdict.run || found->second.event != verdict.event) {
      throw std::invalid_argument("event " + std::to_string(verdict.event) +
                                  " has had its verdict, or isn't from this source");
    }
    finish(found->first, std::move(verdict));
    if (!unstarted_.empty() && running_ + 1 == options_.slots) next_may_go_on_.notify_all();
  }

  // A source's events that lack a verdict are released, as after a handler's failure.
  void close() {
    stop();
    std::unique_lock lock(mutex_);
    for (const auto& [token, hold] : holds_) {
      if (handler_ || !hold.begun || hold.verdict) continue;
      Claim claim{};
      claim.run = hold.run;
      claim.event = hold.event;
      claim.token = token;
      finish(token, Action(Action::Kind::release, claim));
    }
    lock.unlock();
    wait();
  }

 private:
  // Starts a thread that takes this step until it returns false.
  void repeat(bool (Loop::*step)()) {
    threads_.emplace_back([this, step] {
      serves_ = this;
      while ((this->*step)()) continue;
    });
  }

  // Runs a step, and stops the worker with whatever it throws.
  template <typename Step>
  void guard(Step step) {
    try {
      step();
    } catch (...) {
      const std::lock_guard lock(mutex_);
      fail(std::current_exception());
    }
  }

  // Once for as long as it lasts.
  void note_trouble(const std::string& trouble) {
    std::unique_lock lock(mutex_);
    if (std::exchange(trouble_, trouble) == trouble || trouble.empty()) return;
    lock.unlock();
    warn_unless_stalled("the worker is held up: " + trouble);
  }

  void receive_all() {
    while (!is_over()) {
      try {
        if (loop_ == 0) open();
        const Reply news = news_link_.call(Command("EV.NEXT"), kNextWait);
        if (news->kind == Item::Kind::nil) return;
        take(news);
      } catch (const Refused& refusal) {
        if (!retryable(refusal.answer())) throw;
        lose_loop(refusal.what());
      } catch (const ConnectionError& error) {
        lose_loop(error.what());
      }
    }
  }

  void lose_loop(const std::string& trouble) {
    loop_ = 0;
    note_trouble(trouble);
    std::this_thread::sleep_for(kRetry);
  }

  // Whether it is stopping, and has nothing more to hope for from the gateway.
  bool is_over() {
    const std::lock_guard lock(mutex_);
    if (!stopping_) return false;
    give_back_untaken();
    const bool late = Clock::now() > give_up_at_.load();
    return (late || loop_ == 0) && std::all_of(holds_.begin(), holds_.end(), [&](const auto& each) {
             return each.second.answered || (late && each.second.verdict);
           });
  }

  // Has the gateway take over all that is held, which an earlier loop may have claimed.
  void open() {
    std::unique_lock lock(mutex_);
    std::string commands = open_command_;
    const std::size_t count = 1 + holds_.size();
    untold_.clear();
    note_stall();
    if (Clock::now() - stalled_at_ < kStallsRemembered * stall_) tell(stall_);
    for (const auto& [token, hold] : holds_) {
      const auto age = (Clock::now() - hold.since) / 1ms;
      const char* const phase = hold.verdict ? "DECIDED" : "HELD";
      commands += Command("EV.HOLDS", hold.run, hold.event, token, phase, age).encoded();
      // One that was refused must never act, and the program may have heard so already.
      if (hold.verdict && !hold.answered) tell(*hold.verdict);
    }
    give_back_surplus();
    tell(stopping_ ? "STOP" : "ALIVE");
    lock.unlock();
    const std::vector<Reply> replies = news_link_.call_many(commands, count);
    for (const Reply& reply : replies) {
      if (reply->kind == Item::Kind::error) throw Refused(outcome_of(*reply));
    }
    // Claims may be under way on it. From now on the other link finds out if the loop is gone.
    news_link_.outlast_silence();
    lock.lock();
    awake_at_ = Clock::now();
    heartbeat_ = std::chrono::milliseconds(at(*replies.front(), 1).integer);
    loop_ = at(*replies.front(), 0).integer;
    more_to_tell_.notify_all();
  }

  void take(const Reply& news) {
    note_trouble(std::string(text_of(at(*news, 0))));
    const Item& outcomes = at(*news, 1);
    const bool recalled = text_of(at(*news, 2)) == "RECALL";
    std::vector<Claim> claims = claims_of(at(*news, recalled ? 3 : 2), news);
    const std::lock_guard lock(mutex_);
    std::optional<Refused> refusal;
    for (std::size_t i = 0; i < outcomes.elements; i += 2) {
      const Token token = id_of(at(outcomes, i));
      if (token == kLoopsToken) refusal.emplace(outcome_of(at(outcomes, i + 1)));
      answer(token, outcome_of(at(outcomes, i + 1)));
    }
    for (Claim& claim : claims) {
      holds_.emplace(claim.token, Hold{claim.run, claim.event});
      unstarted_.push_back(std::move(claim));
      event_came_.notify_one();
    }
    if (recalled) give_back_surplus();
    give_back_untaken();
    if (!claims.empty() && running_ < options_.slots) next_may_go_on_.notify_all();
    if (!refusal) return;
    if (retryable(refusal->answer())) throw *refusal;
    fail(std::make_exception_ptr(*refusal));
  }

  void end() {
    const std::lock_guard lock(mutex_);
    ended_ = true;
    stop();
    give_back_untaken();
    for (auto each = holds_.begin(); each != holds_.end();) give_up((each++)->first);
    event_came_.notify_all();
    outcome_came_.notify_one();
  }

  bool handle_next() {
    std::unique_lock lock(mutex_);
    event_came_.wait(lock, [&] { return !unstarted_.empty() || ended_; });
    if (unstarted_.empty()) return false;
    const Claim claim = begin();
    lock.unlock();
    std::optional<Action> verdict = decide(claim);
    lock.lock();
    finish(claim.token, std::move(verdict));
    lock.unlock();  // Before the claim's reply is freed.
    return true;
  }

  std::optional<Action> decide(const Claim& claim) {
    if (stopping_) return Action(Action::Kind::give_back, claim);
    try {
      std::optional<Action> verdict = handler_(claim);
      if (verdict && (verdict->token != claim.token || verdict->event != claim.event)) {
        throw std::invalid_argument("a handler returned an action on another claim than its own");
      }
      return verdict;
    } catch (...) {
      guard([&] { options_.on_error(claim, std::current_exception()); });
      return Action(Action::Kind::release, claim);
    }
  }

  bool report_next() {
    std::unique_lock lock(mutex_);
    outcome_came_.wait(lock, [&] { return !unreported_.empty() || (ended_ && holds_.empty()); });
    if (unreported_.empty()) return false;
    const std::pair<Action, Outcome> report = std::move(unreported_.front());
    unreported_.pop_front();
    lock.unlock();
    guard([&] { options_.on_outcome(report.first, report.second); });
    lock.lock();
    forget(report.first.token);
    return true;
  }

  bool tell_next() {
    more_to_tell_.wait_until(deadline_in(heartbeat_), [&] {
      const std::lock_guard lock(mutex_);
      if (stopping_ && !std::exchange(stop_told_, true)) tell("STOP");
      give_back_untaken();
      return ended_ || (loop_ != 0 && !untold_.empty());
    });
    std::unique_lock lock(mutex_);
    note_stall();
    const std::int64_t loop = loop_;
    if (ended_ || loop == 0) return !ended_;
    if (untold_.empty()) tell("ALIVE");
    std::vector<News> news = std::exchange(untold_, {});
    // It leads every batch, so it precedes the give-backs, and no lost or late one is the last
    // word.
    const std::size_t leading = paused_.has_value();
    if (leading) news.emplace(news.begin(), std::string_view(*paused_ ? "PAUSE" : "RESUME"));
    lock.unlock();
    const std::vector<Outcome> outcomes = send(loop, news);
    std::vector<News> again;
    for (std::size_t i = leading; i < news.size(); i++) {
      const auto* verdict = std::get_if<Action>(&news[i]);
      if (retryable(outcomes[i].answer)) {
        note_trouble(outcomes[i].message);
        again.push_back(news[i]);
      } else if (verdict && !outcomes[i].ok()) {
        const std::lock_guard answering(mutex_);
        answer(verdict->token, outcomes[i]);
      }
    }
    if (again.empty()) return true;
    std::this_thread::sleep_for(kRetry);
    lock.lock();
    // A newer loop has been told everything anew.
    if (loop_ != loop) return true;
    untold_.insert(untold_.begin(), again.begin(), again.end());
    // What the gateway refuses is no sign of life, and it renews only for a worker that it hears.
    const auto is_word = [](const News& each) {
      return std::holds_alternative<std::string_view>(each);
    };
    if (std::none_of(untold_.begin(), untold_.end(), is_word)) tell("ALIVE");
    return true;
  }

  std::vector<Outcome> send(std::int64_t loop, const std::vector<News>& news) {
    std::vector<Outcome> outcomes;
    try {
      std::string commands;
      for (const News& each : news) commands += command_for(loop, each);
      for (const Reply& reply : tell_link_.call_many(commands, news.size())) {
        outcomes.push_back(outcome_of(*reply));
        // The loop is gone. If the gateway's machine was reset, the wait for news never hears.
        if (outcomes.back().answer == Answer::unknown && loop_ == loop) news_link_.interrupt();
      }
    } catch (const std::exception& error) {
      outcomes.assign(news.size(), {Answer::unknown, error.what()});
    }
    return outcomes;
  }

  // The rest need the mutex held.

  void throw_failure() {
    if (!failure_) return;
    failure_thrown_ = true;
    std::rethrow_exception(failure_);
  }

  void fail(std::exception_ptr failure) {
    if (!failure_) failure_ = std::move(failure);
    stop();
  }

  void set_paused(bool paused) {
    if (paused_.value_or(false) == paused) return;
    paused_ = paused;
    tell("ALIVE");
    if (paused) next_may_go_on_.notify_all();  // A thread that waits there ends the pause.
  }

  Claim begin() {
    Claim claim = std::move(unstarted_.front());
    unstarted_.pop_front();
    holds_.at(claim.token).begun = true;
    running_++;
    return claim;
  }

  void finish(Token token, std::optional<Action> verdict) {
    running_--;
    if (!verdict) return forget(token);
    tell(*verdict);
    holds_.at(token).verdict = std::move(verdict);
    holds_.at(token).since = Clock::now();
    if (stopping_) give_up_at_ = deadline_in(timeout_);
    if (ended_) give_up(token);
  }

  void give_back(const Claim& claim) {
    Hold& hold = holds_.at(claim.token);
    hold.surplus = true;
    tell(hold.verdict.emplace(Action::Kind::give_back, claim));
  }

  // Only events that wait are surplus, as no more begin than there are slots.
  void give_back_surplus() {
    for (; running_ + unstarted_.size() > options_.slots; unstarted_.pop_back()) {
      give_back(unstarted_.back());
    }
  }

  // Another worker may have time for a source's events, and their longest hold must not end here.
  // The program may hang, so nothing is claimed until it calls next again.
  void give_back_untaken() {
    if (handler_) return;
    // A claim lasts for its lease, however short the longest hold is.
    const auto lasts = std::max(options_.lease, options_.longest_hold);
    const auto longest_wait = std::min(options_.lease, lasts / 2);
    for (; !unstarted_.empty(); unstarted_.pop_front()) {
      const auto waited = Clock::now() - holds_.at(unstarted_.front().token).since;
      if (!stopping_) {
        if (waited <= longest_wait) return;
        set_paused(true);
      }
      give_back(unstarted_.front());
    }
  }

  // For the next loop, as a long stall also times out the connection of the one that saw it.
  void note_stall() {
    const Deadline now = Clock::now();
    const auto silence = now - std::exchange(awake_at_, now);
    if (!holds_.empty() && silence > kHeartbeatsPerStall * heartbeat_.load()) {
      stall_ = std::chrono::duration_cast<std::chrono::milliseconds>(silence);
      stalled_at_ = now;
    }
  }

  template <typename Kind>
  void tell(const Kind& news) {
    untold_.emplace_back(news);
    if (untold_.size() == 1) more_to_tell_.notify_all();
  }

  void answer(Token token, Outcome outcome) {
    const auto found = holds_.find(token);
    if (found == holds_.end() || !found->second.verdict || found->second.answered) return;
    if (found->second.surplus) return forget(token);
    found->second.answered = true;
    unreported_.emplace_back(*found->second.verdict, std::move(outcome));
    outcome_came_.notify_one();
  }

  void give_up(Token token) {
    answer(token, {Answer::unknown, trouble_.empty() ? "the gateway didn't answer" : trouble_});
  }

  void forget(Token token) {
    holds_.erase(token);
    tell(token);
    if (ended_) outcome_came_.notify_one();
  }

  static inline thread_local const Loop* serves_ = nullptr;  // The loop that started this thread.

  const pid_t process_ = getpid();
  const Handler handler_;
  WorkerOptions options_;
  const std::chrono::milliseconds timeout_;
  const std::string open_command_;
  Link news_link_;
  Link tell_link_;

  std::mutex mutex_;
  std::condition_variable event_came_;
  std::condition_variable outcome_came_;
  Wakeup more_to_tell_;
  Wakeup next_may_go_on_;
  std::map<Token, Hold> holds_;
  std::deque<Claim> unstarted_;
  std::size_t running_ = 0;
  std::deque<std::pair<Action, Outcome>> unreported_;
  std::vector<News> untold_;
  std::atomic<std::int64_t> loop_{0};  // The gateway's number for it, or 0 while none is open.
  std::atomic<std::chrono::milliseconds> heartbeat_{1h};
  std::atomic<bool> stopping_{false};
  std::atomic<Deadline> give_up_at_{Deadline::max()};
  std::optional<bool> paused_;  // Empty until a source's first pause.
  Deadline awake_at_ = Clock::now();
  Deadline stalled_at_;
  std::chrono::milliseconds stall_{0};
  bool stop_told_ = false;
  bool ended_ = false;
  std::string trouble_;
  std::exception_ptr failure_;
  bool failure_thrown_ = false;

  std::mutex joining_;
  std::vector<std::thread> threads_;
};

Worker::Worker(const Options& connection, std::int64_t name, Handler handler, WorkerOptions options)
    : loop_(std::make_unique<Loop>(connection, name, std::move(handler), std::move(options))) {}

Worker::Worker(Worker&&) noexcept = default;

Worker::~Worker() {
  // A forked child has none of the threads, and one of them may have held the mutex.
  if (loop_ && loop_->inherited()) static_cast<void>(loop_.release());
  if (!loop_) return;
  try {
    loop_->close();
  } catch (...) {
    print("a worker failed", std::current_exception());
  }
}

void Worker::stop() {
  if (!loop_->inherited()) loop_->stop();
}

void Worker::wait() { own_loop().wait(); }

Worker::Loop& Worker::own_loop() const {
  if (loop_->inherited()) {
    throw std::logic_error("this worker was started before the fork: start one in the child");
  }
  return *loop_;
}

std::optional<Claim> Source::next() { return worker_.own_loop().next(Deadline::max()); }

std::optional<Claim> Source::next(std::chrono::milliseconds wait) {
  return worker_.own_loop().next(deadline_in(wait));
}

void Source::done(Action verdict) { worker_.own_loop().done(std::move(verdict)); }

bool Source::stopping() const { return worker_.own_loop().stopping(); }

void Source::close() { worker_.own_loop().close(); }

}  // namespace evbuf
