#include "buffer.hpp"

#include <utility>

namespace evbuf {
namespace {

// Room is made for this fraction of the buffer more, so that few puts wait.
constexpr std::size_t kSpareDivisor = 64;

// This fraction of the buffer may end before callers have used up the spares from before.
constexpr std::size_t kEndedDivisor = 4;

void free_list(Entry* entry) {
  while (entry) delete std::exchange(entry, entry->next);
}

}  // namespace

Buffer::~Buffer() {
  free_list(spares_);
  free_list(ended_);
}

std::unique_ptr<Entry> Buffer::make_entry(const Fragment& fragment, std::string_view type,
                                          std::uint64_t thread) {
  std::unique_ptr<Entry> entry = take_spare();
  if (!entry) entry = std::make_unique<Entry>();
  *entry = {fragment.event, fragment.subdetector, fragment.bytes.size(), std::move(entry->words),
            thread,         type.size()};
  encode_words(fragment, type, entry->words);
  return entry;
}

// It never waits for another caller. Spares are uncounted, so they go once others have ended.
std::unique_ptr<Entry> Buffer::take_spare() {
  if (taking_spare_.exchange(true, std::memory_order_acquire)) return nullptr;
  Entry* surplus = nullptr;
  if (!spares_ || ended_bytes_ > capacity_bytes_ / kEndedDivisor) {
    ended_bytes_ = 0;
    surplus = std::exchange(spares_, ended_.exchange(nullptr));
  }
  std::unique_ptr<Entry> spare(spares_);
  if (spare) spares_ = spare->next;
  taking_spare_.store(false, std::memory_order_release);
  free_list(surplus);
  return spare;
}

bool Buffer::reserve(std::size_t bytes, std::chrono::milliseconds timeout) {
  if (try_reserve(bytes, first_bytes_)) return true;
  wanted_bytes_ += bytes;
  bool first = false;
  const bool reserved = progress.wait_until(deadline_in(timeout), [&] {
    std::size_t other = 0;
    first = first || first_bytes_.compare_exchange_strong(other, bytes);
    if (try_reserve(bytes, other)) return true;
    work.notify_all();
    return false;
  });
  wanted_bytes_ -= bytes;
  if (first) first_bytes_ = 0;
  progress.notify_all();
  return reserved;
}

bool Buffer::try_reserve(std::size_t bytes, std::size_t left_for_other) {
  std::size_t held = held_bytes_;
  do {
    const std::size_t used = held + left_for_other;
    if (used > 0 && used + bytes > capacity_bytes_) return false;
  } while (!held_bytes_.compare_exchange_weak(held, held + bytes));
  return true;
}

bool Buffer::add(std::unique_ptr<Entry> entry) {
  Entry* newest = added_;
  do {
    if (newest == sealed()) {
      held_bytes_ -= entry->cost();
      progress.notify_all();
      return false;
    }
    entry->next = newest;
  } while (!added_.compare_exchange_weak(newest, entry.get()));
  static_cast<void>(entry.release());
  if (newest == nullptr) work.notify_all();
  return true;
}

void Buffer::collect(bool seal) {
  if (added_ == sealed()) return;
  for (Entry* entry = added_.exchange(seal ? sealed() : nullptr); entry;) {
    Entry* older = std::exchange(entry->next, untaken_);
    untaken_ = std::exchange(entry, older);
  }
}

Entry* Buffer::take(bool seal) {
  const std::lock_guard lock(holding_);
  collect(seal);
  (newest_held_ ? newest_held_->next : oldest_held_) = untaken_;
  for (Entry* entry = untaken_; entry; entry = entry->next) {
    entry->older = std::exchange(newest_held_, entry);
  }
  return std::exchange(untaken_, nullptr);
}

void Buffer::stop_holding(const std::vector<Entry*>& ended) {
  const std::lock_guard lock(holding_);
  for (const Entry* entry : ended) {
    (entry->older ? entry->older->next : oldest_held_) = entry->next;
    (entry->next ? entry->next->older : newest_held_) = entry->older;
  }
}

void Buffer::give_back(const std::vector<Entry*>& ended) {
  std::size_t bytes = 0;
  for (Entry* entry : ended) {
    bytes += entry->cost();
    entry->next = ended_;
    while (!ended_.compare_exchange_weak(entry->next, entry)) continue;
  }
  ended_bytes_ += bytes;
  held_bytes_ -= bytes;
}

std::size_t Buffer::missing_bytes() const {
  const std::size_t held = held_bytes_;
  const std::size_t wanted = wanted_bytes_;
  if (wanted == 0 || held + wanted <= capacity_bytes_) return 0;
  return held + wanted - capacity_bytes_ + capacity_bytes_ / kSpareDivisor;
}

}  // namespace evbuf
