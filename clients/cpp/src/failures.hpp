#pragma once

#include <atomic>
#include <deque>
#include <evbuf/writer.hpp>
#include <map>
#include <mutex>
#include <variant>

namespace evbuf {

// What went wrong with a writer's fragments. Each failure is thrown once in every thread that asks.
class Failures {
 public:
  // A fragment that wasn't saved, or what on_outcome threw for one.
  using Failure = std::variant<Loss, std::exception_ptr>;

  // So many of each thread's failures can be listed.
  explicit Failures(std::size_t most_kept) : most_kept_(most_kept) {}

  // `thread` had put the fragment.
  void add(std::uint64_t thread, Failure failure);

  // Throws the failures of this thread's own fragments.
  void throw_own();

  // Throws those of all threads' fragments.
  void throw_all();

  // Prints those that no thread has heard of, once.
  void print_untold();

  bool any() const { return count_ > 0; }

 private:
  struct Account {
    std::deque<Failure> latest;
    std::uint64_t count = 0;
    std::map<std::uint64_t, std::uint64_t> heard;  // How many each thread has been thrown.
    std::uint64_t told = 0;                        // How many have been thrown to any, or printed.
  };

  enum class News { own, all, untold };

  void throw_news(News wanted);

  const std::size_t most_kept_;
  const std::uint64_t serial_ = ++serials_;
  static inline std::atomic<std::uint64_t> serials_{0};
  std::atomic<std::uint64_t> count_{0};
  std::mutex mutex_;
  std::map<std::uint64_t, Account> accounts_;  // By the thread that had put the fragments.
};

}  // namespace evbuf
