#include <array>
#include <evbuf/values.hpp>

namespace evbuf {

std::string_view name(Answer answer) {
  static constexpr std::array names{"OK",           "SAVED",      "CONFLICT",     "FINISHED",
                                    "EVENT_CLOSED", "RUN_CLOSED", "FULL",         "NO_MAJORITY",
                                    "UNKNOWN",      "INVALID",    "STALE_TOKEN",  "DENIED",
                                    "DAMAGED",      "OVERLOADED", "WRONG_CLUSTER"};
  return names.at(static_cast<std::size_t>(answer));
}

bool retryable(Answer answer) {
  return answer == Answer::full || answer == Answer::no_majority || answer == Answer::unknown ||
         answer == Answer::damaged || answer == Answer::overloaded;
}

Refused::Refused(const Outcome& outcome)
    : std::runtime_error(std::string(name(outcome.answer)) + " " + outcome.message),
      answer_(outcome.answer) {}

}  // namespace evbuf
