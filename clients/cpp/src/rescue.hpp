#pragma once

#include <sys/types.h>

#include <array>
#include <mutex>

#include "buffer.hpp"
#include "link.hpp"

namespace evbuf {

// What a rescuer reads first. Then come `texts_of` the options and the writer's and cluster's
// names, each after its size, the fragments, each after its Key and type, and kEnd. It answers one
// byte, which is 1 if all are saved.
struct Handover {
  Run run;
  std::int64_t writer;
  int port;
  std::chrono::milliseconds timeout;
  Deadline give_up_at;
  std::uint64_t given_up;
  std::uint64_t given_up_in_doubt;

  struct Key {
    Event event;
    std::size_t size;
    std::size_t subdetector;
    std::size_t type_size;
  };

  static constexpr Key kEnd{0, SIZE_MAX, 0, 0};
};

template <typename SomeOptions>
auto texts_of(SomeOptions& options) {
  return std::array{&options.host, &options.password, &options.ca_file, &options.password_file.path,
                    &options.password_file.as_read};
}

// The executable of ../rescuer. The library carries it, so there is nothing to install or find.
std::string_view rescuer_program();

// Has a process of its own send a closing writer's fragments, when the writer's thread is held up.
// That thread may wait for any lock of this process, even the allocator's, which OpenSSL and the
// resolver need too. So nothing here allocates, and a signal handler may call it.
class Rescue {
 public:
  Rescue(std::string_view program, const Link& link, Buffer& buffer)
      : program_(program), link_(link), name_(link.name()), buffer_(buffer) {}
  Rescue(const Rescue&) = delete;
  ~Rescue();

  // Seals the buffer, and hands over what has no outcome. Only the first call does anything.
  void start(const Handover& handover);

  // From then on, any fragment without an outcome may be saved by the rescuer.
  bool has_started() const { return started_; }

  // Once the rescuer has ended: whether it saved all. It has printed what it didn't save.
  std::optional<bool> result();

 private:
  bool spawn();
  bool hand_over(const Handover& handover);

  const std::string_view program_;
  const Link& link_;
  const std::string name_;
  Buffer& buffer_;
  std::atomic<bool> started_{false};
  std::mutex mutex_;  // Held only with signals blocked.
  int channel_ = -1;
  pid_t rescuer_ = -1;
  std::optional<bool> result_;
};

}  // namespace evbuf
