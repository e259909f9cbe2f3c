#pragma once

#include <atomic>
#include <evbuf/values.hpp>
#include <mutex>

#include "resp.hpp"
#include "wakeup.hpp"

namespace evbuf {

// A fragment in a writer's buffer.
struct Entry {
  static constexpr std::size_t kOverheadBytes = 128;  // So that empty fragments count too.

  Event event = 0;
  Subdetector subdetector = 0;
  std::size_t size = 0;
  std::string words{};       // Its key and bytes, as they are sent.
  std::uint64_t thread = 0;  // The one that put it.
  std::size_t type_size = 0;
  Entry* next = nullptr;

  // The sending thread's own.
  Entry* older = nullptr;  // While it is held.
  std::uint64_t number = 0;
  bool in_doubt = false;
  std::optional<int> group = std::nullopt;  // What it waits for, once it was handed back.

  Fragment fragment() const { return {event, subdetector, last_word(words, size)}; }
  std::string_view type() const { return type_in_words(words, type_size); }
  std::size_t cost() const { return size + kOverheadBytes; }
};

// Passes entries from callers to the sending thread and back, and bounds their bytes.
//
// A signal handler may wait for the sending thread, so that must never need a lock which the
// interrupted caller holds. That includes the allocator's: callers free the entries that they made.
class Buffer {
 public:
  explicit Buffer(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
  ~Buffer();

  // For callers. Copies the fragment, into the memory of one that has ended if there is any.
  std::unique_ptr<Entry> make_entry(const Fragment& fragment, std::string_view type,
                                    std::uint64_t thread);

  // Counts the bytes, if there is room by the timeout. It leaves room for a put that waits already,
  // which smaller ones so can't starve.
  bool reserve(std::size_t bytes, std::chrono::milliseconds timeout);

  // For an entry whose bytes are reserved. False once the buffer is sealed.
  bool add(std::unique_ptr<Entry> entry);

  // For the sending thread. The entries that were added, oldest first, and none after `seal`.
  // They are held from now on, at the end of the list that begins with `oldest_held`.
  Entry* take(bool seal);
  Entry* oldest_held() const { return oldest_held_; }
  bool has_entries() const { return added_ != nullptr; }

  bool is_empty() const { return held_bytes_ == 0; }

  // For entries whose outcomes are known: the first before those are told, and the second after.
  void stop_holding(const std::vector<Entry*>& ended);
  void give_back(const std::vector<Entry*>& ended);

  // For any thread whose signals are blocked. It visits the held entries and the untaken ones.
  template <typename Visitor>
  void seal_and_visit(Visitor visit) {
    const std::lock_guard lock(holding_);
    collect(true);
    for (const Entry* entry : {oldest_held_, untaken_}) {
      for (; entry; entry = entry->next) visit(*entry);
    }
  }

  // The room that must be made for the puts that wait.
  std::size_t missing_bytes() const;

  Wakeup work;      // For the sending thread.
  Wakeup progress;  // For callers.

 private:
  std::unique_ptr<Entry> take_spare();
  bool try_reserve(std::size_t bytes, std::size_t left_for_other);
  void collect(bool seal);
  Entry* sealed() { return &seal_; }

  const std::size_t capacity_bytes_;
  std::atomic<std::size_t> held_bytes_{0};
  std::atomic<std::size_t> ended_bytes_{0};
  std::atomic<std::size_t> wanted_bytes_{0};  // By all puts that wait.
  std::atomic<std::size_t> first_bytes_{0};   // By the one of them that goes first.

  // Lists by Entry::next, newest first.
  std::atomic<Entry*> added_{nullptr};
  std::atomic<Entry*> ended_{nullptr};
  Entry* spares_ = nullptr;  // Only for the caller that has set the flag.
  std::atomic<bool> taking_spare_{false};
  Entry seal_{};

  // Lists by Entry::next, oldest first. Nothing allocates, or takes a signal, under their lock.
  std::mutex holding_;
  Entry* untaken_ = nullptr;
  Entry* oldest_held_ = nullptr;
  Entry* newest_held_ = nullptr;
};

}  // namespace evbuf
