// The Redis protocol's commands and replies, and what the gateway's statuses and errors mean.
#pragma once

#include <hiredis.h>

#include <deque>
#include <evbuf/values.hpp>

namespace evbuf {

using Reply = std::shared_ptr<const redisReply>;

inline std::string_view text_of(const redisReply& reply) { return {reply.str, reply.len}; }

[[noreturn]] void malformed();

const redisReply& at(const redisReply& array, std::size_t index);

// Whether the gateway hangs up after this error, which says nothing about the command.
bool is_connection_error(const redisReply& reply);

// What a status or an error says.
Outcome outcome_of(const redisReply& reply);

// The refusal of a whole batch is the outcome of each of its fragments.
std::vector<Outcome> outcomes_of(const redisReply& reply, std::size_t size);

// A command's words. It holds the numbers, and only points to everything else.
class Command {
 public:
  template <typename... Words>
  explicit Command(const Words&... words) {
    add(words...);
  }
  Command(const Command&) = delete;

  template <typename... Words>
  void add(const Words&... words) {
    (add_one(words), ...);
  }

  std::string encoded() const;

  // The same, in memory that the caller uses again: fresh megabytes cost more than the copy.
  void encode(std::string& out) const;

 private:
  template <typename Word>
  void add_one(const Word& word) {
    std::string_view bytes;
    if constexpr (std::is_integral_v<Word>) {
      bytes = numbers_.emplace_back(std::to_string(word));
    } else {
      bytes = word;
    }
    starts_.push_back(bytes.empty() ? "" : bytes.data());
    lengths_.push_back(bytes.size());
  }

  std::deque<std::string> numbers_;
  std::vector<const char*> starts_;
  std::vector<std::size_t> lengths_;
};

// An encoded EV.MPUT.
std::string put_command(Run run, const std::vector<Fragment>& fragments);

}  // namespace evbuf
