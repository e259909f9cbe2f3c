#include "resp.hpp"

#include <algorithm>
#include <charconv>

namespace evbuf {
namespace {

constexpr std::size_t kMostDigits = 20;
constexpr std::size_t kMostTypeBytes = 32;

// These write at `out`, and return the end.

char* write_length(char* out, std::size_t length) {
  *out++ = '$';
  return std::copy_n("\r\n", 2, std::to_chars(out, out + kMostDigits, length).ptr);
}

// An event's trigger type follows its number.
char* write_number(char* out, std::uint64_t number, std::string_view type = {}) {
  char digits[kMostDigits + 1 + kMostTypeBytes];
  char* end = std::to_chars(digits, digits + kMostDigits, number).ptr;
  if (!type.empty()) {
    *end++ = ':';
    end = std::copy(type.begin(), type.end(), end);
  }
  out = write_length(out, static_cast<std::size_t>(end - digits));
  return std::copy_n("\r\n", 2, std::copy(digits, end, out));
}

// The gateway would refuse the whole batch that held a longer name.
void check_size_of(std::string_view type) {
  if (type.size() > kMostTypeBytes) {
    throw std::invalid_argument("a type's name has up to " + std::to_string(kMostTypeBytes) +
                                " characters, not " + std::to_string(type.size()));
  }
}

void append_word(std::string& out, std::string_view bytes) {
  char start[2 * kMostDigits];
  out.append(start, write_length(start, bytes.size())).append(bytes).append("\r\n");
}

}  // namespace

const Item& at(const Item& array, std::size_t index) {
  if (index >= array.elements) malformed();
  return array.element[index];
}

std::int64_t id_of(const Item& reply) {
  std::int64_t id = reply.integer;
  if (reply.kind != Item::Kind::integer &&
      std::from_chars(reply.text.data(), reply.text.data() + reply.text.size(), id).ec !=
          std::errc()) {
    malformed();
  }
  return id;
}

bool is_connection_error(const Item& reply) {
  std::string_view text = text_of(reply);
  return reply.kind == Item::Kind::error && (text.rfind("ERR max number of clients", 0) == 0 ||
                                             text.rfind("ERR Protocol error", 0) == 0);
}

Outcome outcome_of(const Item& reply) {
  std::string_view text = text_of(reply);
  if (reply.kind == Item::Kind::status) {
    if (text == name(Answer::saved)) return {Answer::saved, {}};
    if (text == name(Answer::ok)) return {Answer::ok, {}};
  }
  if (reply.kind != Item::Kind::error) malformed();
  std::string_view first = text.substr(0, text.find(' '));
  for (int code = 0; code <= static_cast<int>(Answer::wrong_type); code++) {
    if (first == name(Answer{code})) {
      return {Answer{code}, std::string(text.substr(std::min(first.size() + 1, text.size())))};
    }
  }
  bool unproved = first == "NOAUTH" || first == "WRONGPASS";
  return {unproved ? Answer::denied : Answer::invalid, std::string(text)};
}

std::vector<Outcome> outcomes_of(const Item& reply, std::size_t size) {
  if (reply.kind == Item::Kind::error) return std::vector<Outcome>(size, outcome_of(reply));
  if (reply.elements != size) malformed();
  std::vector<Outcome> outcomes;
  outcomes.reserve(size);
  for (std::size_t i = 0; i < size; i++) outcomes.push_back(outcome_of(at(reply, i)));
  return outcomes;
}

void Command::add_bytes(std::string_view bytes) {
  append_word(words_, bytes);
  count_++;
}

std::string Command::encoded(std::size_t further_words) const {
  return "*" + std::to_string(count_ + further_words) + "\r\n" + words_;
}

void encode_words(const Fragment& fragment, std::string_view type, std::string& out) {
  check_size_of(type);
  char start[8 * kMostDigits];
  char* end = write_number(write_number(start, fragment.event, type), fragment.subdetector);
  const auto start_size =
      static_cast<std::size_t>(write_length(end, fragment.bytes.size()) - start);
  const std::size_t size = start_size + fragment.bytes.size() + 2;
  if (out.capacity() < size || out.capacity() > size + size / 4 + kMostDigits) {
    std::string().swap(out);
    out.reserve(size + size / 16);
  }
  out.assign(start, start_size).append(fragment.bytes).append("\r\n");
}

std::string put_command(Run run, const std::vector<Fragment>& fragments, std::string_view type) {
  check_size_of(type);
  const std::string suffix = type.empty() ? "" : ":" + std::string(type);
  std::string out = Command("EV.MPUT", run).encoded(kWordsPerFragment * fragments.size());
  std::size_t size = out.size();
  for (const Fragment& each : fragments)
    size += each.bytes.size() + 4 * kMostDigits + suffix.size();
  out.reserve(size);
  for (const Fragment& each : fragments) {
    append_word(out, std::to_string(each.event) + suffix);
    append_word(out, std::to_string(each.subdetector));
    append_word(out, each.bytes);
  }
  return out;
}

}  // namespace evbuf
