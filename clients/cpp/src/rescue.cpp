#include "rescue.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <utility>

#include "threads.hpp"

namespace evbuf {
namespace {

// For a rescuer that has stopped reading.
constexpr timeval kLongestSend{10, 0};

bool send_all(int channel, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(channel, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) bytes.remove_prefix(static_cast<std::size_t>(count));
  }
  return true;
}

template <typename Plain>
bool send_plain(int channel, const Plain& value) {
  return send_all(channel, {reinterpret_cast<const char*>(&value), sizeof value});
}

bool send_text(int channel, std::string_view text) {
  return send_plain(channel, text.size()) && send_all(channel, text);
}

// The child keeps its signals blocked, so the one that ends its parent's group spares it.
[[gnu::noinline]] pid_t execute(int file, int input) {
  char name[] = "evbuf-rescuer";
  char* const arguments[] = {name, nullptr};
  const pid_t child = vfork();  // A fork would take the allocator's locks.
  if (child == 0) {
    if (dup2(input, STDIN_FILENO) >= 0) fexecve(file, arguments, environ);
    _exit(1);
  }
  return child;
}

}  // namespace

Rescue::~Rescue() {
  if (channel_ < 0) return;
  pollfd answer{channel_, POLLIN, 0};
  while (!result()) poll(&answer, 1, -1);
}

void Rescue::start(const Handover& handover) {
  const SignalsBlocked no_handler;
  const std::lock_guard lock(mutex_);
  if (started_.exchange(true)) return;
  if (!spawn() || !hand_over(handover)) {
    warn("it is held up, and can't start a process to save its fragments", kWriterSays);
  }
  shutdown(channel_, SHUT_WR);
}

std::optional<bool> Rescue::result() {
  const SignalsBlocked no_handler;
  const std::lock_guard lock(mutex_);
  if (channel_ < 0) return result_;
  char all_saved = 0;
  if (recv(channel_, &all_saved, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN) return std::nullopt;
  close(std::exchange(channel_, -1));
  waitpid(rescuer_, nullptr, 0);
  return result_ = all_saved == 1;
}

bool Rescue::spawn() {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) return false;
  const int file = memfd_create("evbuf-rescuer", MFD_CLOEXEC);
  if (write(file, program_.data(), program_.size()) == static_cast<ssize_t>(program_.size())) {
    rescuer_ = execute(file, ends[1]);
  }
  close(file);
  close(ends[1]);
  if (rescuer_ < 0) {
    close(ends[0]);
    return false;
  }
  channel_ = ends[0];
  setsockopt(channel_, SOL_SOCKET, SO_SNDTIMEO, &kLongestSend, sizeof kLongestSend);
  return true;
}

bool Rescue::hand_over(const Handover& handover) {
  bool sent = send_plain(channel_, handover);
  for (const std::string* text : texts_of(link_.options())) {
    sent = sent && send_text(channel_, *text);
  }
  sent = sent && send_text(channel_, name_) && send_text(channel_, link_.cluster());
  buffer_.seal_and_visit([&](const Entry& entry) {
    sent = sent &&
           send_plain(channel_,
                      Handover::Key{entry.event, entry.size, entry.subdetector, entry.type_size}) &&
           send_all(channel_, entry.type()) && send_all(channel_, entry.fragment().bytes);
  });
  return sent && send_plain(channel_, Handover::kEnd);
}

}  // namespace evbuf
