// What calls take and give.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace evbuf {

using Run = std::uint32_t;
using Event = std::uint64_t;
using Subdetector = std::uint16_t;

enum class Answer {
  ok,
  saved,
  conflict,
  finished,
  event_closed,
  run_closed,
  full,
  no_majority,
  unknown,
  invalid,
  stale_token,
  denied,
  damaged,
  wrong_cluster,
  too_late,
  wrong_type,
};

// The name that the gateway and the docs use, such as "STALE_TOKEN".
std::string_view name(Answer answer);

// Whether sending the same call again may succeed.
bool retryable(Answer answer);

// How one fragment or action of a batch ended.
struct Outcome {
  Answer answer;
  std::string message;

  bool ok() const { return answer == Answer::ok || answer == Answer::saved; }

  // Whether it is `full` because calls come too fast, although the buffer has room.
  bool overloaded() const { return answer == Answer::full && message.rfind("OVERLOADED ", 0) == 0; }

  // Whether the fragment's group has had no owner for 3 s or more.
  bool stopped() const { return message.rfind("STOPPED ", 0) == 0; }
};

// A call ended in an answer other than success. After `unknown` it may have taken effect.
class Refused : public std::runtime_error {
 public:
  explicit Refused(const Outcome& outcome);

  Answer answer() const { return answer_; }

 private:
  Answer answer_;
};

// The gateway can't be reached. The calls in flight are in doubt, and safe to send again.
class ConnectionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One subdetector's data for one event. It doesn't own its bytes.
struct Fragment {
  Event event;
  Subdetector subdetector;
  std::string_view bytes;
};

// Fragments in key order. Their bytes stay where they were received, for as long as this or a copy
// of it lives.
class Fragments {
 public:
  Fragments() = default;
  Fragments(std::vector<Fragment> fragments, std::shared_ptr<const void> storage)
      : fragments_(std::move(fragments)), storage_(std::move(storage)) {}

  auto begin() const { return fragments_.begin(); }
  auto end() const { return fragments_.end(); }
  std::size_t size() const { return fragments_.size(); }
  const Fragment& operator[](std::size_t index) const { return fragments_[index]; }

 private:
  std::vector<Fragment> fragments_;
  std::shared_ptr<const void> storage_;
};

// The subdetectors to read, or all of them if there is no list.
using Selection = std::optional<std::vector<Subdetector>>;

// One run, or a range of runs with both its ends.
struct Runs {
  Runs(Run only) : first(only), last(only) {}
  Runs(Run from, Run to) : first(from), last(to) {}

  Run first;
  Run last;
};

struct ClaimOptions {
  unsigned count = 1;
  std::chrono::milliseconds lease{30'000};
  std::chrono::milliseconds wait{5'000};
  Selection subdetectors;
  bool kept = false;  // Claims kept events, as an archiver does, and not ready ones.
  std::optional<Runs> runs = std::nullopt;  // Takes only their events.
  std::string stage{};                      // The filter stage to claim in. Empty for the first.
  std::vector<std::string> types{};         // Takes only events of these trigger types, if any.
};

// A lease on one event. Outside a worker loop, only Client::renew renews it.
struct Claim {
  Run run;
  Event event;
  std::int64_t token;
  unsigned attempt;
  std::optional<std::string> incomplete;  // Why it lacks fragments, such as "TIMED_OUT".
  std::vector<Subdetector> missing;
  std::vector<Subdetector> left_out;
  bool quarantined;
  std::string stream;
  Fragments fragments;
  std::vector<std::int64_t> failed_workers;  // The last that released it or let its lease end.
  std::string result;                        // What its last filter saved with it.
  std::vector<Subdetector> freed;            // At its keep, as none of its streams needs them.
  std::string type;                          // Its trigger type, in a run that has types.

  // A kept event's streams. In `stream` they have commas between them.
  std::vector<std::string> streams() const;
};

// What a filter keeps an event with.
struct Decision {
  std::vector<std::string> streams;  // Up to 16.
  std::string result;                // Up to 16 KiB.
};

// A complete event that was read without a claim.
struct Sample {
  Event event;
  Fragments fragments;
  bool truncated;  // Further fragments follow, which Client::scan can read.
  std::string type{};
};

// A block's account. `begun` is the sum of the next five.
struct BlockLedger {
  std::string state;  // "open", "closed" or "final"
  std::int64_t begun, unfiltered, kept, deleted, archived, discarded, missing, incomplete;
  // As in "7,64-127", or nothing if they are too scattered.
  std::optional<std::string> missing_events, incomplete_events;
  bool salvaged;
  std::map<std::string, std::int64_t> streams;
};

// Where a span's events are. `begun` is the sum of the next six.
struct Ledger {
  std::int64_t begun, filling, ready, claimed, kept, quarantined, finished;
  std::int64_t uncertain;  // How many more may have begun and finished, too long ago to tell.
  // The number up to which all that had begun before the call are finished.
  std::optional<Event> finished_through;
};

// Where one trigger type's events are. `begun` is the sum of the others.
struct TypeLedger {
  std::int64_t begun, filling, ready, claimed, kept, finished;
};

// Whether the trigger should pause. It holds for the whole cluster, or for one run.
struct BusySignal {
  bool busy;
  std::optional<std::string> cause;  // "FULL", "OVERLOADED", "STOPPED" or "SHARE", if it is busy.
  double fill;                       // Of the fullest node. New events are refused at 1.
};

// What a run has cost the detector. A put that is sent again and refused again counts again.
struct RunSummary {
  // It ended without a close, and so may have taken fragments that it never sent.
  struct UnclosedWriter {
    std::string name;
    std::optional<Event> after_event;  // The highest of which it is known to have saved a fragment.
  };

  std::optional<std::chrono::system_clock::time_point> started, stopped;
  std::chrono::milliseconds busy_full, busy_overloaded;
  std::int64_t refused_full, refused_overloaded, refused_no_majority, refused_closed, in_doubt;
  std::chrono::milliseconds busy_stopped;
  std::int64_t event_spacing;  // How far apart its numbers were, or 0 if it had too few to tell.
  std::int64_t unclosed;       // How many writers ended without a close.
  std::vector<UnclosedWriter> unclosed_writers;  // The latest of them.
};

// Whether data is flowing and, if not, why.
struct Status {
  std::string state;  // "FLOWING", "IDLE", "DEGRADED", "STOPPED" or "UNKNOWN"
  std::string sentence;
  std::string json;  // All that `evbuf status --json` prints.
};

// Who has claimed an event.
struct Holder {
  std::int64_t worker;
  bool archiver;
  unsigned attempt;
  unsigned renewals;
  std::chrono::milliseconds lease_left;
};

// An event that is filling or claimed.
struct HeldEvent {
  Event event;
  std::chrono::milliseconds age;
  std::vector<Subdetector> missing;
  std::optional<Holder> holder;
};

// What to do with a claim, for Client::act.
struct Action {
  enum class Kind { renew, release, remove, keep, give_back, pass };

  Action(Kind what, const Claim& claim, std::string stream_name = {})
      : kind(what),
        run(claim.run),
        event(claim.event),
        token(claim.token),
        stream(std::move(stream_name)) {}

  // A keep.
  Action(const Claim& claim, Decision decision);

  // To a later filter stage, by default the next, with a result as for a keep.
  static Action pass_on(const Claim& claim, std::string stage = {}, std::string result = {});

  Kind kind;
  Run run;
  Event event;
  std::int64_t token;
  std::string stream;  // A keep's, with commas between them, or a pass's stage.
  std::string result;  // Only for `keep` and `pass`.
};

}  // namespace evbuf
