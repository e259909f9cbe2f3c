#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace evbuf {

// The settings that an open run can change. Those left empty stay as they are.
struct RunChange {
  std::optional<std::chrono::milliseconds> incomplete_after;  // 0 is for ever.
  std::optional<unsigned> quarantine_after;                   // Failed claims.
  std::optional<unsigned> max_stopped_percent;  // With more groups stopped, the cluster is busy.
  std::optional<unsigned> max_fill_percent;     // Its share of the buffer.
};

// What a run is opened with. Those left empty get their defaults.
struct RunSettings : RunChange {
  std::optional<std::uint64_t> event_spacing;  // How far apart its numbers are, on average.
  // As incomplete_after, but only while the buffer is nearly full. 0 is for ever.
  std::optional<std::chrono::milliseconds> full_after;
  std::vector<std::string> stages;  // Its filter stages, in order.
  std::vector<std::string> held;    // The stages that start held, or "*" for all of the filters'.
  std::optional<std::chrono::milliseconds> claim_after;  // A built event waits so long.
  // Its events go ahead of other runs' that have waited up to this much longer.
  std::optional<std::chrono::milliseconds> head_start;
  std::optional<std::int64_t> block_size;
  // The streams that need only some subdetectors, as in "calib=0-3,7" or "tla=none".
  std::vector<std::string> partial_streams;
  std::vector<std::string> types;  // Its trigger types, as in "calib=0-3,7".
  std::vector<std::string> names;  // One for each subdetector from 0 on, or none.
  std::map<std::string, std::string> labels;
};

struct RunInfo {
  std::string state;  // "OPEN", "CLOSING" or "CLOSED"
  std::string identity;
  unsigned subdetectors;
  RunSettings settings;
  std::vector<std::string> endings;  // The closes that are under way, in words.
};

// A close that lets late readouts finish.
struct Ending {
  std::optional<std::uint64_t> last_event;  // Later events are shut out at once.
  std::chrono::milliseconds wait{30'000};   // The cluster closes the run or block after it.
};

}  // namespace evbuf
