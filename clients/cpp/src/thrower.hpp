#pragma once

#include <array>
#include <functional>
#include <mutex>
#include <thread>

#include "threads.hpp"
#include "wakeup.hpp"

namespace evbuf {

// Throws without allocating, for calls that a signal handler may make. A plain `throw` calls
// malloc, whose lock the interrupted code may hold. So a thread of its own builds the exception,
// which the caller then throws through the C++ ABI.
class Thrower {
 public:
  // What a call has to report.
  struct Order {
    std::uint64_t thread;  // The caller.
    bool timed_out;
  };

  // `check` runs on that thread, and throws what the caller should, if anything.
  explicit Thrower(std::function<void(Order)> check);
  ~Thrower();

  // If that thread is held up too until the deadline, it does as `throw_held_up`.
  void throw_any(bool timed_out, Deadline deadline);

  // Throws a Refused with `unknown`, which was built beforehand.
  [[noreturn]] void throw_held_up();

 private:
  // An exception that has not been thrown yet.
  struct Built {
    void* object = nullptr;
    const std::type_info* type = nullptr;
    void (*destroy)(void*) = nullptr;

    template <typename Error>
    static Built from(Error error);
    [[noreturn]] void raise() const;
    void discard() const;
  };

  enum class Step { idle, ordered, built, abandoned };

  void run();
  void build();

  const std::function<void(Order)> check_;
  std::timed_mutex turn_;
  Wakeup changed_;
  std::atomic<Step> step_{Step::idle};
  std::atomic<bool> stopping_{false};

  // `step_` says whose they are.
  Order order_{};
  Built built_;
  std::exception_ptr foreign_;

  static constexpr std::size_t kSpares = 8;
  std::array<Built, kSpares> spares_;
  std::array<std::exception_ptr, kSpares> thrown_spares_;  // So that no `catch` frees one.
  std::atomic<std::size_t> spares_used_{0};

  std::thread thread_;
};

}  // namespace evbuf
