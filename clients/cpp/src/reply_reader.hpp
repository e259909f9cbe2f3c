// Version 2 of the Redis protocol, read in place. hiredis allocates twice for each item and copies
// each value twice, which was half of a filter's CPU (journal/decisions/gateway-cost.md).
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

namespace evbuf {

// A reply, or a part of one.
struct Item {
  enum class Kind { status, error, integer, string, array, nil };

  Kind kind = Kind::nil;
  std::string_view text;  // Of a status, an error or a string.
  std::int64_t integer = 0;
  std::size_t elements = 0;
  const Item* element = nullptr;
};

// It keeps all its parts and their bytes alive.
using Reply = std::shared_ptr<const Item>;

[[noreturn]] void malformed();

// Turns a connection's bytes, which come in any pieces, into replies.
class ReplyReader {
 public:
  struct Room {
    char* start;
    std::size_t size;
  };

  // Where the next bytes go. It is never empty.
  Room room();
  void add(std::size_t bytes) { end_ += bytes; }

  // Null until a whole one has arrived. Throws a ConnectionError if they are another protocol's.
  Reply next();

 private:
  using Bytes = std::unique_ptr<char[]>;

  bool scan();
  Bytes take_scanned(const char*& start);
  Bytes move_to_new_buffer(std::size_t capacity);

  Bytes buffer_;
  std::size_t capacity_ = 0;
  std::size_t start_ = 0;  // Of the next reply.
  std::size_t end_ = 0;

  // How far that reply is known to go, which may be past the end.
  std::size_t scanned_bytes_ = 0;
  std::size_t scanned_items_ = 0;
  std::size_t items_due_ = 1;
};

}  // namespace evbuf
