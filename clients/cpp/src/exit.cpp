#include "exit.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <exception>
#include <utility>

#include "sender.hpp"

namespace evbuf {
namespace {

// A signal handler that exits during the wait goes on with the exit functions that have not begun
// yet. So there is one for the program, and one each for a few different signals.
constexpr int kNestedExits = 4;

// Never freed, but used again.
struct Slot {
  std::atomic<Sender*> sender;
  Slot* next;
};

std::atomic<Slot*> slots{nullptr};
std::atomic<Deadline> exit_began{Deadline::max()};
std::atomic<bool> all_settled{false};

void settle_all() {
  if (all_settled) return;
  Deadline unset = Deadline::max();
  exit_began.compare_exchange_strong(unset, Clock::now());
  for (Slot* slot = slots; slot; slot = slot->next) {
    Sender* sender = slot->sender;
    if (sender && sender->may_wait()) sender->settle_at_exit(exit_began);
  }
  all_settled = true;
}

void leave_all_to_parent() {
  for (Slot* slot = slots; slot; slot = slot->next) {
    if (Sender* sender = slot->sender) sender->leave_to_parent();
  }
}

void hook_exits_once() {
  [[maybe_unused]] static const int hooked = [] {
    for (int i = 0; i < kNestedExits; i++) {
      std::atexit(settle_all);
      std::at_quick_exit(settle_all);
    }
    return pthread_atfork(nullptr, nullptr, leave_all_to_parent);
  }();
}

// Each of the program's terminate handlers gets a hook of its own, since a later handler may call
// the hook that it displaced, or put that back.
constexpr std::size_t kTerminateHandlers = 64;
std::array<std::atomic<std::terminate_handler>, kTerminateHandlers> programs_handlers{};

template <std::size_t kIndex>
void settle_and_terminate() {
  settle_all();
  programs_handlers[kIndex].load()();
}

template <std::size_t... kIndices>
constexpr auto hooks_for(std::index_sequence<kIndices...>) {
  return std::array{&settle_and_terminate<kIndices>...};
}

constexpr auto kHooks = hooks_for(std::make_index_sequence<kTerminateHandlers>());

std::terminate_handler hook_for(std::terminate_handler handler) {
  if (std::find(kHooks.begin(), kHooks.end(), handler) != kHooks.end()) return handler;
  const std::terminate_handler wanted = handler ? handler : std::abort;
  for (std::size_t i = 0; i < kTerminateHandlers; i++) {
    std::terminate_handler held = nullptr;
    if (programs_handlers[i].compare_exchange_strong(held, wanted) || held == wanted) {
      return kHooks[i];
    }
  }
  return handler;
}

std::atomic<Sender*>& take_slot(Sender& sender) {
  for (Slot* slot = slots; slot; slot = slot->next) {
    if (Sender* none = nullptr; slot->sender.compare_exchange_strong(none, &sender)) {
      return slot->sender;
    }
  }
  Slot* added = new Slot{&sender, slots};
  while (!slots.compare_exchange_weak(added->next, added)) continue;
  return added->sender;
}

}  // namespace

void precede_terminate_handler() {
  std::terminate_handler installed = std::get_terminate();
  for (std::terminate_handler hook = hook_for(installed); hook != installed;) {
    const std::terminate_handler displaced = std::set_terminate(hook);
    // Another thread may have set a newer one meanwhile.
    if (displaced != std::exchange(installed, hook)) hook = hook_for(displaced);
  }
}

bool exit_has_begun() { return exit_began.load() != Deadline::max(); }

ExitListing::ExitListing(Sender& sender) : slot_(take_slot(sender)) {
  hook_exits_once();
  precede_terminate_handler();
  if (exit_has_begun()) sender.settle_at_exit(Clock::now());
}

bool ExitListing::remove() {
  slot_ = nullptr;
  return !exit_has_begun();
}

}  // namespace evbuf
