#pragma once

#include <atomic>

namespace evbuf {

class Sender;

// From then on, nothing else will wait for a fragment that is put.
bool exit_has_begun();

// Has std::terminate settle the senders before it runs the program's present handler. Nothing tells
// the library of a new handler, so it calls this whenever it takes or sends fragments.
void precede_terminate_handler();

// Has exit, quick_exit and an uncaught exception settle a sender, since they destroy no local
// variable. The list has no lock, as a signal handler may call quick_exit.
class ExitListing {
 public:
  explicit ExitListing(Sender& sender);

  // False if the exit may be looking at the sender, which must then never be freed.
  bool remove();

 private:
  std::atomic<Sender*>& slot_;
};

}  // namespace evbuf
