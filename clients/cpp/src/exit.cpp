#include "exit.hpp"

#include <cstdlib>
#include <exception>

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

void hook_endings_once() {
  static const std::terminate_handler earlier = [] {
    for (int i = 0; i < kNestedExits; i++) {
      std::atexit(settle_all);
      std::at_quick_exit(settle_all);
    }
    pthread_atfork(nullptr, nullptr, leave_all_to_parent);
    return std::set_terminate([] {
      settle_all();
      earlier ? earlier() : std::abort();
    });
  }();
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

bool exit_has_begun() { return exit_began.load() != Deadline::max(); }

ExitListing::ExitListing(Sender& sender) : slot_(take_slot(sender)) {
  hook_endings_once();
  if (exit_has_begun()) sender.settle_at_exit(Clock::now());
}

bool ExitListing::remove() {
  slot_ = nullptr;
  return !exit_has_begun();
}

}  // namespace evbuf
