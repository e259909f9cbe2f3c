#include "reply_reader.hpp"

#include <algorithm>
#include <charconv>
#include <evbuf/values.hpp>
#include <utility>
#include <vector>

namespace evbuf {
namespace {

constexpr std::size_t kLeastBufferBytes = 64 << 10;
constexpr std::size_t kMostLineBytes = 64 << 10;
constexpr std::int64_t kMostLength = 1 << 30;
constexpr int kMostDepth = 16;

// A reply that fills this fraction of the buffer takes it along, and a smaller one is copied. So a
// claim that a program keeps holds little memory besides its reply's.
constexpr std::size_t kTakingDivisor = 4;

constexpr std::string_view kLineEnd = "\r\n";

std::int64_t number_in(std::string_view text) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) malformed();
  return number;
}

// Reads the line that begins an item, and gives the bytes that the item takes without its elements,
// or 0 if the line is unfinished. A string's bytes need not have arrived.
std::size_t read_item(std::string_view bytes, Item& item) {
  const std::size_t line_feed = bytes.find('\n');
  if (line_feed == bytes.npos) {
    if (bytes.size() > kMostLineBytes) malformed();
    return 0;
  }
  if (line_feed < kLineEnd.size() || bytes[line_feed - 1] != '\r') malformed();
  const std::string_view text = bytes.substr(1, line_feed - kLineEnd.size());
  const std::size_t line_bytes = line_feed + 1;
  const char type = bytes[0];
  if (type == '+' || type == '-') {
    item = {type == '+' ? Item::Kind::status : Item::Kind::error, text};
    return line_bytes;
  }
  const std::int64_t number = number_in(text);
  const auto length = static_cast<std::size_t>(number);
  if (type == ':') {
    item = {Item::Kind::integer, {}, number};
  } else if ((type != '$' && type != '*') || number < -1 || number > kMostLength) {
    malformed();
  } else if (number == -1) {
    item = {};
  } else if (type == '*') {
    item = {Item::Kind::array, {}, 0, length};
  } else {
    item = {Item::Kind::string, {bytes.data() + line_bytes, length}};
    return line_bytes + length + kLineEnd.size();
  }
  return line_bytes;
}

// Fills in an item from bytes that hold all of it. Each array's elements lie side by side.
void build(Item& item, std::string_view& bytes, Item*& unused, int depth) {
  const std::size_t size = read_item(bytes, item);
  if (depth > kMostDepth || bytes.substr(size - kLineEnd.size(), kLineEnd.size()) != kLineEnd) {
    malformed();
  }
  bytes.remove_prefix(size);
  Item* elements = std::exchange(unused, unused + item.elements);
  item.element = elements;
  for (std::size_t i = 0; i < item.elements; i++) build(elements[i], bytes, unused, depth + 1);
}

struct Storage {
  std::unique_ptr<char[]> bytes;
  std::vector<Item> items;
};

}  // namespace

void malformed() { throw ConnectionError("the reply is not an evbuf gateway's"); }

ReplyReader::Room ReplyReader::room() {
  if (start_ == end_) start_ = end_ = 0;
  if (end_ == capacity_) move_to_new_buffer(2 * (end_ - start_));
  return {buffer_.get() + end_, capacity_ - end_};
}

Reply ReplyReader::next() {
  if (!scan()) return nullptr;
  const std::size_t size = scanned_bytes_;
  const auto storage = std::make_shared<Storage>();
  storage->items.resize(scanned_items_);
  const char* start = nullptr;
  storage->bytes = take_scanned(start);
  std::string_view bytes(start, size);
  Item* unused = storage->items.data() + 1;
  build(storage->items.front(), bytes, unused, 0);
  return {storage, storage->items.data()};
}

// Goes on from where it stopped. True once the next reply is whole.
bool ReplyReader::scan() {
  const std::string_view arrived(buffer_.get() + start_, end_ - start_);
  while (items_due_ > 0 && scanned_bytes_ < arrived.size()) {
    Item item;
    const std::size_t size = read_item(arrived.substr(scanned_bytes_), item);
    if (size == 0) return false;
    scanned_bytes_ += size;
    scanned_items_++;
    items_due_ = items_due_ - 1 + item.elements;
  }
  return items_due_ == 0 && scanned_bytes_ <= arrived.size();
}

ReplyReader::Bytes ReplyReader::take_scanned(const char*& start) {
  const std::size_t size = std::exchange(scanned_bytes_, 0);
  scanned_items_ = 0;
  items_due_ = 1;
  start = buffer_.get() + start_;
  start_ += size;
  if (size >= capacity_ / kTakingDivisor) {
    return move_to_new_buffer(2 * std::max(size, end_ - start_));
  }
  Bytes copy(new char[size]);
  std::copy_n(std::exchange(start, copy.get()), size, copy.get());
  return copy;
}

// Gives the old one.
ReplyReader::Bytes ReplyReader::move_to_new_buffer(std::size_t capacity) {
  capacity = std::max(capacity, kLeastBufferBytes);
  Bytes other(new char[capacity]);
  std::copy(buffer_.get() + start_, buffer_.get() + end_, other.get());
  capacity_ = capacity;
  end_ -= std::exchange(start_, 0);
  return std::exchange(buffer_, std::move(other));
}

}  // namespace evbuf
