// The Redis protocol's commands and replies, and what the gateway's statuses and errors mean.
#pragma once

#include <deque>
#include <evbuf/values.hpp>

#include "reply_reader.hpp"

namespace evbuf {

inline std::string_view text_of(const Item& reply) { return reply.text; }

const Item& at(const Item& array, std::size_t index);

// A token or a worker's id. A large one comes as a decimal string.
std::int64_t id_of(const Item& reply);

// Whether the gateway hangs up after this error, which says nothing about the command.
bool is_connection_error(const Item& reply);

// What a status or an error says.
Outcome outcome_of(const Item& reply);

// The refusal of a whole batch is the outcome of each of its fragments.
std::vector<Outcome> outcomes_of(const Item& reply, std::size_t size);

// A command's words. It encodes each as it is added, so none needs to outlive that call.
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

  // The caller sends so many more words of the command after this.
  std::string encoded(std::size_t further_words = 0) const;

 private:
  template <typename Word>
  void add_one(const Word& word) {
    if constexpr (std::is_integral_v<Word>) {
      add_bytes(std::to_string(word));
    } else {
      add_bytes(word);
    }
  }

  void add_bytes(std::string_view bytes);

  std::string words_;
  std::size_t count_ = 0;
};

constexpr std::size_t kWordsPerFragment = 3;

// A fragment's part of a put. It uses the memory of `out` again, if that is about the right size.
void encode_words(const Fragment& fragment, std::string_view type, std::string& out);

// The trigger type in such words, which has this size.
inline std::string_view type_in_words(std::string_view words, std::size_t size) {
  return size == 0 ? std::string_view() : words.substr(words.find(':') + 1, size);
}

// The bytes of the last of these encoded words, which has this size.
inline std::string_view last_word(std::string_view words, std::size_t size) {
  return words.substr(words.size() - size - 2, size);
}

// An encoded EV.MPUT.
std::string put_command(Run run, const std::vector<Fragment>& fragments, std::string_view type);

}  // namespace evbuf
