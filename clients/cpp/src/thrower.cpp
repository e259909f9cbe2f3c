#include "thrower.hpp"

#include <cxxabi.h>
#include <malloc.h>

#include <evbuf/writer.hpp>
#include <utility>

namespace evbuf {
namespace {

Refused held_up() {
  return Refused({Answer::unknown,
                  "fragments may be unsaved: the writer is held up, by on_outcome or by a lock of "
                  "the code that a signal interrupted"});
}

// Takes each of the allocator's locks in turn, so it doesn't return while a caller holds one.
void await_allocator() {
#ifdef __GLIBC__
#if __GLIBC_PREREQ(2, 33)
  mallinfo2();
#else
  mallinfo();
#endif
#endif
}

}  // namespace

template <typename Error>
Thrower::Built Thrower::Built::from(Error error) {
  return {new (abi::__cxa_allocate_exception(sizeof(Error))) Error(std::move(error)),
          &typeid(Error), [](void* thrown) { static_cast<Error*>(thrown)->~Error(); }};
}

void Thrower::Built::raise() const {
  abi::__cxa_throw(object, const_cast<std::type_info*>(type), destroy);
}

void Thrower::Built::discard() const {
  if (!object) return;
  destroy(object);
  abi::__cxa_free_exception(object);
}

Thrower::Thrower(std::function<void(Order)> check) : check_(std::move(check)) {
  for (Built& spare : spares_) spare = Built::from(held_up());
  const SignalsBlocked no_handler;
  thread_ = std::thread([this] { run(); });
}

Thrower::~Thrower() {
  stopping_ = true;
  changed_.notify_all();
  thread_.join();
  for (std::size_t i = spares_used_; i < kSpares; i++) spares_[i].discard();
}

void Thrower::throw_any(bool timed_out, Deadline deadline) {
  const SignalsBlocked no_handler;  // One that closed the writer would wait for this turn.
  std::unique_lock turn(turn_, deadline);
  if (!turn || !changed_.wait_until(deadline, [&] { return step_ == Step::idle; })) throw_held_up();
  order_ = {thread_number(), timed_out};
  step_ = Step::ordered;
  changed_.notify_all();
  changed_.wait_until(deadline, [&] { return step_ == Step::built; });
  if (Step late = Step::ordered; step_.compare_exchange_strong(late, Step::abandoned)) {
    throw_held_up();
  }
  step_ = Step::idle;
  const Built built = std::exchange(built_, {});
  const std::exception_ptr foreign = built.object ? nullptr : std::exchange(foreign_, nullptr);
  turn.unlock();  // If nobody catches it, nothing is unwound, and the flush at the end needs a
                  // turn.
  if (built.object) built.raise();
  if (foreign) std::rethrow_exception(foreign);
}

void Thrower::throw_held_up() {
  const std::size_t spare = spares_used_++;
  if (spare >= kSpares) throw held_up();
  try {
    spares_[spare].raise();
  } catch (...) {
    thrown_spares_[spare] = std::current_exception();
    throw;
  }
}

void Thrower::run() {
  const auto has_order = [&] { return step_ == Step::ordered || step_ == Step::abandoned; };
  while (changed_.wait_until(Deadline::max(), [&] { return has_order() || stopping_; }) &&
         has_order()) {
    build();
    if (Step awaited = Step::ordered; !step_.compare_exchange_strong(awaited, Step::built)) {
      printing_failure([&] {  // Its caller has left, and counts as told.
        if (built_.object) std::exchange(built_, {}).raise();
        if (foreign_) std::rethrow_exception(std::exchange(foreign_, nullptr));
      });
      step_ = Step::idle;
    }
    changed_.notify_all();
  }
}

void Thrower::build() {
  try {
    check_(order_);
  } catch (const Refused& refusal) {
    if (typeid(refusal) == typeid(Lost)) {
      built_ = Built::from(static_cast<const Lost&>(refusal));
    } else if (typeid(refusal) == typeid(Refused)) {
      built_ = Built::from(refusal);
    } else {
      foreign_ = std::current_exception();
    }
  } catch (...) {
    foreign_ = std::current_exception();
  }
  if (foreign_) await_allocator();  // Only rethrow_exception can throw it, and that allocates.
}

}  // namespace evbuf
