#include "sender.hpp"

#include <algorithm>
#include <charconv>
#include <utility>

#include "exit.hpp"
#include "threads.hpp"

namespace evbuf {
namespace {

using std::chrono::milliseconds;

// A batch stays in the gateway's processor cache until it is hashed.
constexpr std::size_t kBatchFragments = 128;
constexpr std::size_t kBatchBytes = 512 << 10;
constexpr std::size_t kBatchesInFlight = 32;
constexpr int kDialsPerTimeout = 3;
constexpr milliseconds kFirstPause{20};
constexpr milliseconds kLongestPause{1000};
constexpr milliseconds kProbeOwnerless{50};
constexpr milliseconds kProbeStopped{250};
constexpr milliseconds kLastReport{1000};
constexpr milliseconds kFirstDial{1000};
constexpr milliseconds kLongestGreeting{5000};

// So a lost connection is replaced before the writer is taken for ended.
constexpr milliseconds kIdleGreeting{1000};

// A thread that takes no step for this long is held up, as it never sleeps past a greeting.
constexpr milliseconds kHeldUp = 2 * kIdleGreeting;
constexpr milliseconds kLook{100};

// So that the rescuer's news of the writer counts as the latest.
constexpr int kRescuersConnection = 1 << 30;

// Takes the word and the group after it off the message, if it starts with them.
std::optional<int> take_group(std::string_view word, std::string_view& message) {
  if (message.rfind(word, 0) != 0) return std::nullopt;
  std::uint16_t group = 0;
  const char* start = message.data();
  message.remove_prefix(std::from_chars(start + word.size(), start + message.size(), group).ptr -
                        start);
  return group;
}

// What a fragment waits for, if the gateway has handed it back: one group, or either of two.
std::optional<int> awaited_group(std::string_view message) {
  for (std::string_view cause : {"OWNERLESS ", "STOPPED "}) {
    if (const std::optional<int> group = take_group(cause, message)) {
      return *group | take_group(" OR ", message).value_or(0) << 16;
    }
  }
  return std::nullopt;
}

// Whether it says nothing of another send of the same fragment.
bool leaves_doubt(Answer answer) {
  return retryable(answer) || answer == Answer::denied || answer == Answer::wrong_cluster;
}

}  // namespace

Sender::Sender(const Options& connection, Run run, const WriterOptions& options, Buffer& buffer,
               Failures& failures, std::string_view rescuer)
    : link_(
          connection,
          [this] {
            return last_report_by_.value_or(
                std::min(give_up_at_.load(), greeting_by_.value_or(Deadline::max())));
          },
          connection.timeout / kDialsPerTimeout),
      run_(run),
      on_outcome_(options.on_outcome),
      buffer_(buffer),
      failures_(failures),
      rescue_(rescuer, link_, buffer),
      pause_(kFirstPause) {}

void Sender::take_over(const Handover& handover, std::string_view cluster) {
  link_.act_as(handover.writer, cluster);
  connections_ = kRescuersConnection;
  give_up_at_ = handover.give_up_at;
  given_up_ = handover.given_up;
  given_up_in_doubt_ = handover.given_up_in_doubt;
  prints_losses_ = true;
}

std::uint64_t Sender::ask_for_flush() {
  const std::uint64_t ticket = ++flushes_asked_;
  buffer_.work.notify_all();
  return ticket;
}

bool Sender::flush(Deadline deadline) {
  const std::uint64_t ticket = ask_for_flush();
  return buffer_.progress.wait_until(deadline, [&] { return flushes_done_ >= ticket || ended_; });
}

// It counts its looks, so that a pause of the whole process counts as one.
template <typename Condition>
bool Sender::await_unless_held_up(Deadline deadline, Condition holds) {
  const auto pulse = [&] { return steps_ + link_.polls(); };
  for (int still = 0; still < kHeldUp / kLook && Clock::now() < deadline;) {
    const std::uint64_t before = pulse();
    if (buffer_.progress.wait_until(std::min(deadline, deadline_in(kLook)), holds)) return true;
    still = pulse() == before ? still + 1 : 0;
  }
  return holds();
}

template <typename Condition>
bool Sender::close_until(Deadline deadline, Condition is_done) {
  Deadline earlier = give_up_at_;
  while (deadline < earlier && !give_up_at_.compare_exchange_weak(earlier, deadline)) continue;
  buffer_.work.notify_all();
  if (await_unless_held_up(Deadline::max(), is_done)) return true;
  const Deadline give_up_at = std::max(give_up_at_.load(), deadline_in(kHeldUp));
  const Options& options = link_.options();
  if (!rescue_.has_started()) {
    rescue_.start({run_, writer_, options.port, options.timeout, give_up_at, given_up_.exchange(0),
                   given_up_in_doubt_.exchange(0)});
  }
  while (!await_unless_held_up(Deadline::max(), is_done)) {
    if (Clock::now() >= (rescue_.result() ? give_up_at_.load() : give_up_at + kHeldUp))
      return false;
  }
  return true;
}

bool Sender::close(Deadline deadline) {
  return close_until(deadline, [&] { return ended_.load(); });
}

bool Sender::close_printing(Deadline deadline) {
  prints_losses_ = true;
  // An on_outcome that is merely slow is owed the other outcomes.
  close_until(deadline, [&] { return ended_ || (!in_on_outcome_ && rescue_.result()); });
  if (ended_) return !failures_.any();
  if (rescue_.result().value_or(false) && !reports_loss_ && !failures_.any()) return true;
  warn_once(kHeldUpMessage);
  return false;
}

void Sender::settle_at_exit(Deadline exit_began) {
  const Deadline deadline = deadline_in(link_.options().timeout) - (Clock::now() - exit_began);
  prints_losses_ = true;
  const std::uint64_t ticket = ask_for_flush();
  if (!closing() &&
      await_unless_held_up(deadline, [&] { return flushes_done_ >= ticket || ended_; })) {
    sign_off_asked_ = true;
    buffer_.work.notify_all();
    const auto done = [&] { return signed_off_.load(); };
    if (await_unless_held_up(std::max(deadline, deadline_in(kHeldUp)), done)) return;
  }
  close_printing(deadline);
}

bool Sender::may_wait() {
  if (inherited()) return false;
  if (is_this_thread() && !buffer_.is_empty()) {
    warn_once(
        "UNKNOWN the program ends on the writer's own thread: the fragments that have no "
        "outcome yet may be unsaved");
  }
  return !is_this_thread();
}

void Sender::warn_once(std::string_view line) {
  if (!warned_.exchange(true)) warn(line, kWriterSays);
}

void Sender::await_dial() {
  buffer_.progress.wait_until(deadline_in(kFirstDial), [&] { return has_dialed_.load(); });
}

std::string Sender::trouble() {
  const SignalsBlocked no_handler;
  std::lock_guard lock(trouble_mutex_);
  return trouble_.empty() ? "the gateway has not answered yet" : trouble_;
}

void Sender::run() {
  exchange({});
  has_dialed_ = true;
  buffer_.progress.notify_all();
  while (std::optional<Batch> batch = next_batch()) exchange(std::move(*batch));
  end();
}

void Sender::exchange(Batch batch) {
  try {
    if (!batch.empty()) {
      const Batch& sent = in_flight_.emplace_back(std::move(batch));
      if (!greeted_) greet(signed_off_);
      offer(sent);
    } else if (!in_flight_.empty()) {
      settle_oldest(link_.receive_outcomes());
      logged_.clear();
    } else if (sign_off_asked_ && !signed_off_) {
      sign_off();
    } else {
      greeting_by_ = deadline_in(kLongestGreeting);
      greet(signed_off_);
    }
  } catch (const Refused& refusal) {  // Of the password, or of the cluster.
    disconnect();
    const std::size_t name_bytes = std::string_view(name(refusal.answer())).size() + 1;
    end_flight({refusal.answer(), refusal.what() + name_bytes});
  } catch (const ConnectionError& error) {
    disconnect();
    end_flight({Answer::unknown, error.what()});
    dial_at_ = resend_at_;
    if (buffer_.oldest_held() && logged_ != error.what()) {
      logged_ = error.what();
      warn_unless_stalled("the writer of run " + std::to_string(run_) +
                          " keeps its fragments: " + logged_);
    }
  }
  greeting_by_.reset();
  greet_at_ = deadline_in(kIdleGreeting);
}

// If it is refused, each fragment will hear why.
void Sender::greet(bool closed) {
  connections_ += !std::exchange(greeted_, true);
  Command command("EV.WRITER", run_, link_.worker(), connections_);
  if (highest_saved_) command.add("AFTER", *highest_saved_);
  if (closed) command.add("CLOSED");
  link_.greet(command);
}

void Sender::disconnect() {
  link_.close();
  greeted_ = false;
}

// Tries twice, as the connection may have broken unnoticed.
void Sender::sign_off() {
  if (!in_flight_.empty()) disconnect();
  link_.only_report();
  last_report_by_ = deadline_in(kLastReport);
  for (int tries = 0; tries < 2; tries++) {
    try {
      greet(true);
      if (given_up_ + given_up_in_doubt_ > 0) {
        offer({});
        link_.receive_outcomes();
      }
      break;
    } catch (const std::runtime_error&) {
      disconnect();
    }
  }
  last_report_by_.reset();
  if (prints_losses_) failures_.print_untold();
  signed_off_ = true;
  buffer_.progress.notify_all();
}

void Sender::offer(const Batch& batch) {
  const std::string start = Command("EV.OFFER", run_, given_up_.load(), given_up_in_doubt_.load())
                                .encoded(kWordsPerFragment * batch.size());
  std::vector<std::string_view> pieces{start};
  for (const Entry* entry : batch) pieces.push_back(entry->words);
  link_.send_batch(pieces, batch.size());
  given_up_ = 0;
  given_up_in_doubt_ = 0;
}

// Waits for work: a batch to send, an empty one to receive or greet, or none to end.
std::optional<Sender::Batch> Sender::next_batch() {
  for (;;) {
    steps_.fetch_add(1, std::memory_order_relaxed);
    precede_terminate_handler();
    const Deadline give_up_at = give_up_at_;
    const bool closing = give_up_at != Deadline::max();
    take_entries(closing);
    make_room();
    const Deadline now = Clock::now();
    if (now >= give_up_at || (closing && !buffer_.oldest_held())) return std::nullopt;
    if (sign_off_asked_ && !signed_off_) return Batch();
    if (now >= resend_at_) {
      // Behind the fresh ones, which may complete the events that fill the cluster.
      unsent_.insert(unsent_.end(), to_resend_.begin(), to_resend_.end());
      to_resend_.clear();
    }
    if (!outages_.empty() && now >= probe_at_) probe(now);
    if (!unsent_.empty() && now >= dial_at_ && in_flight_.size() < kBatchesInFlight) {
      return take_batch();
    }
    if (!in_flight_.empty() || now >= greet_at_) return Batch();
    sleep(give_up_at);
  }
}

void Sender::sleep(Deadline give_up_at) {
  const Deadline wake_at =
      std::min({give_up_at, greet_at_, to_resend_.empty() ? Deadline::max() : resend_at_,
                outages_.empty() ? Deadline::max() : probe_at_});
  buffer_.work.wait_until(wake_at, [&] {
    return (give_up_at == Deadline::max() && buffer_.has_entries()) ||
           give_up_at != give_up_at_.load() || flushes_asked_ != flushes_seen_ || may_make_room() ||
           (sign_off_asked_ && !signed_off_);
  });
}

void Sender::take_entries(bool seal) {
  const std::uint64_t asked = flushes_asked_;  // Read first, so that what it covers is taken below.
  for (Entry* entry = buffer_.take(seal); entry; entry = entry->next) {
    entry->number = taken_++;
    unsent_.push_back(entry);
  }
  if (asked != flushes_seen_) {
    flushes_seen_ = asked;
    flushes_.push_back({asked, taken_});
    announce_progress();
  }
}

Sender::Batch Sender::take_batch() {
  Batch batch;
  std::size_t bytes = 0;
  do {
    bytes += batch.emplace_back(unsent_.front())->cost();
    unsent_.pop_front();
  } while (!unsent_.empty() && bytes + unsent_.front()->cost() <= kBatchBytes &&
           batch.size() < kBatchFragments);
  return batch;
}

// Sends one fragment of each group that had no owner. Its answer speaks for the rest.
void Sender::probe(Deadline now) {
  probe_at_ = now + (stopped_groups().size() == outages_.size() ? kProbeStopped : kProbeOwnerless);
  for (auto each = outages_.begin(); each != outages_.end();) {
    unsent_.push_front(take_newest((each++)->first));
  }
}

Entry* Sender::take_newest(int group) {
  Batch& entries = outages_.at(group).entries;
  Entry* newest = entries.back();
  entries.pop_back();
  if (entries.empty()) outages_.erase(group);
  return newest;
}

std::vector<int> Sender::stopped_groups() const {
  std::vector<int> groups;
  for (const auto& [group, outage] : outages_) {
    if (outage.latest.stopped()) groups.push_back(group);
  }
  return groups;
}

bool Sender::may_make_room() const {
  const std::size_t missing_bytes = outages_.empty() ? 0 : buffer_.missing_bytes();
  // Those whose groups may yet turn out to be stopped too may be newer, and should then go first.
  return missing_bytes > 0 && !stopped_groups().empty() && !more_is_undecided_than(missing_bytes);
}

bool Sender::more_is_undecided_than(std::size_t bytes) const {
  std::size_t sum = 0;
  const auto passes = [&](const auto& entries) {
    return std::any_of(entries.begin(), entries.end(),
                       [&](const Entry* entry) { return (sum += entry->cost()) > bytes; });
  };
  for (const auto& [group, outage] : outages_) {
    if (!outage.latest.stopped() && passes(outage.entries)) return true;
  }
  return passes(unsent_) || std::any_of(in_flight_.begin(), in_flight_.end(), passes);
}

// Gives up the newest, as the oldest may be in doubt or belong to events that have begun.
void Sender::make_room() {
  if (!may_make_room()) return;
  const std::size_t missing_bytes = buffer_.missing_bytes();
  std::map<std::uint64_t, int> groups_by_newest;
  const auto enlist = [&](int group) {
    if (outages_.count(group) > 0)
      groups_by_newest[outages_.at(group).entries.back()->number] = group;
  };
  for (int group : stopped_groups()) enlist(group);
  Ended ended;
  for (std::size_t freed_bytes = 0; freed_bytes < missing_bytes && !groups_by_newest.empty();) {
    const int group = groups_by_newest.extract(std::prev(groups_by_newest.end())).mapped();
    const std::string message = outages_.at(group).latest.message;
    Entry* entry = take_newest(group);
    enlist(group);
    freed_bytes += entry->cost();
    (entry->in_doubt ? given_up_in_doubt_ : given_up_)++;
    ended.emplace_back(entry,
                       Outcome{entry->in_doubt ? Answer::unknown : Answer::no_majority, message});
  }
  report(std::move(ended));
}

void Sender::end_flight(const Outcome& outcome) {
  while (!in_flight_.empty()) settle_oldest(std::vector(in_flight_.front().size(), outcome));
}

void Sender::settle_oldest(const std::vector<Outcome>& outcomes) {
  const Batch batch = std::move(in_flight_.front());
  in_flight_.pop_front();
  Ended ended;
  const Outcome* handed_back = nullptr;
  for (std::size_t i = 0; i < batch.size(); i++) {
    Entry* entry = batch[i];
    const Outcome& outcome = outcomes[i];
    if (retryable(outcome.answer)) {
      entry->in_doubt |= outcome.answer == Answer::unknown;
      if (const std::optional<int> group = awaited_group(outcome.message)) {
        if (entry->group != group) end_wait_of(*entry);
        entry->group = group;
        Outage& outage = outages_[*group];
        outage.latest = outcome;
        const auto older = [](const Entry* a, const Entry* b) { return a->number < b->number; };
        Batch& waiting = outage.entries;
        waiting.insert(std::upper_bound(waiting.begin(), waiting.end(), entry, older), entry);
        handed_back = &outcome;
        continue;
      }
      resend_later(entry, outcome);
    } else if (entry->in_doubt && leaves_doubt(outcome.answer)) {
      ended.emplace_back(entry, Outcome{Answer::unknown, Refused(outcome).what()});
    } else {
      if (outcome.ok()) {
        pause_ = kFirstPause;
        highest_saved_ = std::max(highest_saved_.value_or(0), entry->event);
      }
      ended.emplace_back(entry, outcome);
    }
    end_wait_of(*entry);
  }
  if (handed_back) note_trouble(*handed_back);
  report(std::move(ended));
}

// What it waited for has changed, so the others that wait for the same are sent again.
void Sender::end_wait_of(const Entry& entry) {
  if (auto over = entry.group ? outages_.find(*entry.group) : outages_.end();
      over != outages_.end()) {
    unsent_.insert(unsent_.end(), over->second.entries.begin(), over->second.entries.end());
    outages_.erase(over);
  }
}

void Sender::resend_later(Entry* entry, const Outcome& outcome) {
  if (to_resend_.empty()) {
    resend_at_ = Clock::now() + pause_;
    pause_ = std::min(2 * pause_, kLongestPause);
    note_trouble(outcome);
  }
  to_resend_.push_back(entry);
}

void Sender::note_trouble(const Outcome& outcome) {
  std::lock_guard lock(trouble_mutex_);
  trouble_ = Refused(outcome).what();
}

void Sender::report(Ended ended) {
  Batch entries;
  for (const auto& [entry, outcome] : ended) {
    entries.push_back(entry);
    if (!outcome.ok()) reports_loss_ = true;
  }
  buffer_.stop_holding(entries);
  in_on_outcome_ = on_outcome_ != nullptr;
  for (auto& [entry, outcome] : ended) {
    if (rescue_.has_started() && leaves_doubt(outcome.answer)) outcome.answer = Answer::unknown;
    if (on_outcome_) {
      try {
        on_outcome_(entry->fragment(), outcome);
      } catch (...) {
        failures_.add(entry->thread, std::current_exception());
      }
    } else if (!outcome.ok()) {
      failures_.add(entry->thread, Loss{entry->event, entry->subdetector, outcome});
    }
    steps_.fetch_add(1, std::memory_order_relaxed);
  }
  in_on_outcome_ = false;
  reports_loss_ = false;
  buffer_.give_back(entries);
  announce_progress();
}

void Sender::announce_progress() {
  const std::uint64_t oldest = buffer_.oldest_held() ? buffer_.oldest_held()->number : taken_;
  for (; !flushes_.empty() && flushes_.front().end <= oldest; flushes_.pop_front()) {
    flushes_done_ = flushes_.front().ticket;
  }
  buffer_.progress.notify_all();
}

void Sender::end() {
  const Outcome outcome{Answer::unknown, "the writer was closed first: " + trouble()};
  Ended left;
  for (Entry* entry = buffer_.oldest_held(); entry; entry = entry->next) {
    given_up_in_doubt_ += !rescue_.has_started();  // The rescuer counts its own.
    left.emplace_back(entry, outcome);
  }
  report(std::move(left));
  sign_off();
  link_.close();
  ended_ = true;
  buffer_.progress.notify_all();
}

}  // namespace evbuf
