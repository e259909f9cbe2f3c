#include <algorithm>
#include <array>
#include <evbuf/values.hpp>
#include <sstream>

namespace evbuf {

std::string_view name(Answer answer) {
  static constexpr std::array names{"OK",           "SAVED",         "CONFLICT",    "FINISHED",
                                    "EVENT_CLOSED", "RUN_CLOSED",    "FULL",        "NO_MAJORITY",
                                    "UNKNOWN",      "INVALID",       "STALE_TOKEN", "DENIED",
                                    "DAMAGED",      "WRONG_CLUSTER", "TOO_LATE",    "WRONG_TYPE"};
  return names.at(static_cast<std::size_t>(answer));
}

bool retryable(Answer answer) {
  return answer == Answer::full || answer == Answer::no_majority || answer == Answer::unknown ||
         answer == Answer::damaged;
}

Refused::Refused(const Outcome& outcome)
    : std::runtime_error(std::string(name(outcome.answer)) + " " + outcome.message),
      answer_(outcome.answer) {}

std::vector<std::string> Claim::streams() const {
  std::vector<std::string> names;
  std::istringstream list(stream);
  for (std::string each; std::getline(list, each, ',');) {
    if (std::find(names.begin(), names.end(), each) == names.end()) names.push_back(each);
  }
  return names;
}

Action Action::pass_on(const Claim& claim, std::string stage, std::string result) {
  Action action(Kind::pass, claim, std::move(stage));
  action.result = std::move(result);
  return action;
}

Action::Action(const Claim& claim, Decision decision) : Action(Kind::keep, claim) {
  for (std::size_t i = 0; i < decision.streams.size(); i++)
    stream += (i == 0 ? "" : ",") + decision.streams[i];
  result = std::move(decision.result);
}

}  // namespace evbuf
