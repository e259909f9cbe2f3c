#include "resp.hpp"

#include <numeric>

namespace evbuf {

void malformed() { throw ConnectionError("the reply is not an evbuf gateway's"); }

const redisReply& at(const redisReply& array, std::size_t index) {
  if (index >= array.elements) malformed();
  return *array.element[index];
}

bool is_connection_error(const redisReply& reply) {
  std::string_view text = text_of(reply);
  return reply.type == REDIS_REPLY_ERROR && (text.rfind("ERR max number of clients", 0) == 0 ||
                                             text.rfind("ERR Protocol error", 0) == 0);
}

Outcome outcome_of(const redisReply& reply) {
  std::string_view text = text_of(reply);
  if (reply.type == REDIS_REPLY_STATUS) {
    if (text == name(Answer::saved)) return {Answer::saved, {}};
    if (text == name(Answer::ok)) return {Answer::ok, {}};
  }
  if (reply.type != REDIS_REPLY_ERROR) malformed();
  std::string_view first = text.substr(0, text.find(' '));
  for (int code = 0; code <= static_cast<int>(Answer::too_late); code++) {
    if (first == name(Answer{code})) {
      return {Answer{code}, std::string(text.substr(std::min(first.size() + 1, text.size())))};
    }
  }
  bool unproved = first == "NOAUTH" || first == "WRONGPASS";
  return {unproved ? Answer::denied : Answer::invalid, std::string(text)};
}

std::vector<Outcome> outcomes_of(const redisReply& reply, std::size_t size) {
  if (reply.type == REDIS_REPLY_ERROR) return std::vector<Outcome>(size, outcome_of(reply));
  if (reply.elements != size) malformed();
  std::vector<Outcome> outcomes;
  outcomes.reserve(size);
  for (std::size_t i = 0; i < size; i++) outcomes.push_back(outcome_of(at(reply, i)));
  return outcomes;
}

std::string Command::encoded() const {
  std::string out;
  encode(out);
  return out;
}

void Command::encode(std::string& out) const {
  constexpr std::size_t kFrameBytes = 16;  // More than a word's length and two line ends take.
  out.clear();
  out.reserve(
      std::accumulate(lengths_.begin(), lengths_.end(), kFrameBytes * (lengths_.size() + 1)));
  out.append("*").append(std::to_string(lengths_.size())).append("\r\n");
  for (std::size_t i = 0; i < lengths_.size(); i++) {
    out.append("$").append(std::to_string(lengths_[i])).append("\r\n");
    out.append(starts_[i], lengths_[i]).append("\r\n");
  }
}

std::string put_command(Run run, const std::vector<Fragment>& fragments) {
  Command command("EV.MPUT", run);
  for (const Fragment& each : fragments) command.add(each.event, each.subdetector, each.bytes);
  return command.encoded();
}

}  // namespace evbuf
