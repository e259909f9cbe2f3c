#pragma once

#include <hiredis.h>
#include <openssl/ssl.h>

#include <evbuf/client.hpp>

namespace evbuf {

using Reply = std::shared_ptr<const redisReply>;

inline std::string_view text_of(const redisReply& reply) { return {reply.str, reply.len}; }

// What a status or an error says.
Outcome outcome_of(const redisReply& reply);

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

  void append_to(std::string& out) const;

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

// Sends commands and receives their replies in order. It dials when used, and again after a
// failure.
//
// hiredis connects, formats and parses, but the bytes pass through an OpenSSL chain: many
// distributions build hiredis without TLS, and its own writes raise SIGPIPE.
class Link {
 public:
  explicit Link(Options options);

  // Throws Refused for an error.
  Reply call(const Command& command, std::chrono::milliseconds wait = {});

  // Throws if replies are outstanding, as the caller would take them for its own.
  void check_idle() const;

  // The command goes out at the next flush or receive.
  void append(const Command& command);
  void flush();
  Reply receive(std::chrono::milliseconds wait = {});

  std::size_t unanswered() const { return unanswered_; }

 private:
  void connect();
  void start_tls();
  void authenticate();
  Reply read_reply(std::chrono::milliseconds wait);
  void write(std::string_view bytes);
  void disconnect();
  [[noreturn]] void fail(const std::string& reason);

  Options options_;
  std::unique_ptr<redisContext, decltype(&redisFree)> context_{nullptr, redisFree};
  std::unique_ptr<BIO, decltype(&BIO_free_all)> stream_{nullptr, BIO_free_all};
  std::string unsent_;
  std::vector<char> received_;
  std::size_t unanswered_ = 0;
};

}  // namespace evbuf
