#include "socket.hpp"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <filesystem>
#include <future>
#include <system_error>
#include <thread>

namespace evbuf {
namespace {

constexpr std::size_t kMostReadBytes = 1 << 20;
constexpr std::size_t kMostWriteBytes = 1 << 20;
constexpr int kMostLinks = 40;  // As many as Linux follows.

namespace fs = std::filesystem;

// Checks each folder in which a name is looked up, also a name in a symbolic link.
void require_no_open_folder(fs::path folder, const fs::path& path, int links_left) {
  for (const fs::path& name : path) {
    std::error_code unreadable;  // Its permissions then have every bit.
    const fs::perms mode = fs::status(folder, unreadable).permissions();
    if ((mode & fs::perms::others_write) != fs::perms::none) {
      throw ConnectionError("it is another user's, and anyone may write to " + folder.string() +
                            ", so it gets no password");
    }
    std::error_code no_link;
    const fs::path target = fs::read_symlink(folder / name, no_link);
    if (!no_link) {
      if (links_left == 0) throw ConnectionError(std::generic_category().message(ELOOP));
      require_no_open_folder(folder, target, links_left - 1);
    }
    folder /= name;
  }
}

// A Unix socket's buffer doesn't grow as TCP's does.
constexpr int kUnixSendBytes = 1 << 20;

using Addresses = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

void check(const Limit& limit) {
  if (limit.has_passed()) throw ConnectionError("timed out");
}

// On another thread, because the system's resolver takes no deadline.
Addresses resolve(const Options& options, const Limit& limit) {
  std::packaged_task<std::pair<int, Addresses>()> look_up([options] {
    addrinfo hints{};
    hints.ai_socktype = SOCK_STREAM;
    addrinfo* found = nullptr;
    int error =
        getaddrinfo(options.host.c_str(), std::to_string(options.port).c_str(), &hints, &found);
    return std::pair(error, Addresses(found, freeaddrinfo));
  });
  auto result = look_up.get_future();
  std::thread resolver(std::move(look_up));
  while (result.wait_for(limit.next_wait()) != std::future_status::ready) {
    if (!limit.has_passed()) continue;
    resolver.detach();
    throw ConnectionError("timed out looking up its name");
  }
  resolver.join();
  auto [error, addresses] = result.get();
  if (error != 0) throw ConnectionError(gai_strerror(error));
  return std::move(addresses);
}

// Probes give the other machine something to acknowledge while a reply is awaited.
void send_probes(int descriptor, bool on) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(descriptor, level, option, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, on);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

tcp_info tcp_info_of(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// The last moment at which the other machine is known to have owed no acknowledgement.
Deadline last_in_touch(int descriptor) {
  const tcp_info info = tcp_info_of(descriptor);
  const bool owes = info.tcpi_probes > 0 || info.tcpi_unacked > 0;
  return Clock::now() - std::chrono::milliseconds(owes ? info.tcpi_last_ack_recv : 0);
}

// OpenSSL would clean up at exit, before the destructors of earlier globals, which may still dial.
// Only its first caller can prevent that, so this runs before the program's own constructors.
[[gnu::constructor(101)]] void keep_openssl_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

int descriptor_of(BIO* bio) { return *static_cast<int*>(BIO_get_data(bio)); }

int noting_retry(BIO* bio, int direction, ssize_t count) {
  BIO_clear_retry_flags(bio);
  if (count < 0 && errno == EAGAIN) BIO_set_flags(bio, direction | BIO_FLAGS_SHOULD_RETRY);
  return static_cast<int>(count);
}

// OpenSSL's own socket would end the program with SIGPIPE when a gateway goes away.
const BIO_METHOD* quiet_socket() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "evbuf socket");
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int count) {
      return noting_retry(
          bio, BIO_FLAGS_WRITE,
          send(descriptor_of(bio), bytes, static_cast<size_t>(count), MSG_NOSIGNAL));
    });
    BIO_meth_set_read(made, [](BIO* bio, char* bytes, int count) {
      return noting_retry(bio, BIO_FLAGS_READ,
                          recv(descriptor_of(bio), bytes, static_cast<size_t>(count), 0));
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int what, long, void*) -> long { return what == BIO_CTRL_FLUSH; });
    return made;
  }();
  return method;
}

void forget_errors() {
  ERR_clear_error();
  errno = 0;
}

std::string last_error() {
  if (const char* reason = ERR_reason_error_string(ERR_peek_last_error())) return reason;
  return errno == 0 ? "it closed the connection" : std::generic_category().message(errno);
}

}  // namespace

void Socket::Descriptor::reset(int other) {
  if (number >= 0) close(number);
  number = other;
}

Socket::Socket(const Options& options, std::chrono::milliseconds silence, const Limit& limit)
    : silence_(silence) {
  if (is_path(options.host)) {
    silence_ = {};
    may_lack_tls_ = false;
    connect_to_path(options.host);
    if (!options.password.empty()) require_trusted(options.host);
  } else {
    connect(options, limit);
    const int on = 1;
    setsockopt(descriptor_.number, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    if (!options.ca_file.empty()) start_tls(options, limit);
  }
}

void Socket::send(std::string_view bytes, const Limit& limit) {
  while (!bytes.empty()) {
    check(limit);
    forget_errors();
    std::size_t most = std::min(bytes.size(), kMostWriteBytes);
    std::size_t count =
        transferred(tls_ ? SSL_write(tls_.get(), bytes.data(), static_cast<int>(most))
                         : ::send(descriptor_.number, bytes.data(), most, MSG_NOSIGNAL));
    bytes.remove_prefix(count);
    if (count == 0 && wait_for(POLLIN | POLLOUT, limit)) take_in();
  }
}

void Socket::send(const std::vector<std::string_view>& pieces, const Limit& limit) {
  if (tls_) {
    joined_.clear();
    for (std::string_view piece : pieces) joined_ += piece;
    return send(joined_, limit);
  }
  std::vector<iovec> parts;
  parts.reserve(pieces.size());
  for (std::string_view piece : pieces)
    parts.push_back({const_cast<char*>(piece.data()), piece.size()});
  for (std::size_t first = 0; first < parts.size();) {
    check(limit);
    forget_errors();
    msghdr message{};
    message.msg_iov = &parts[first];
    message.msg_iovlen = std::min<std::size_t>(parts.size() - first, IOV_MAX);
    std::size_t count = transferred(sendmsg(descriptor_.number, &message, MSG_NOSIGNAL));
    if (count == 0 && wait_for(POLLIN | POLLOUT, limit)) take_in();
    while (first < parts.size() && count >= parts[first].iov_len) count -= parts[first++].iov_len;
    if (count > 0)
      parts[first] = {static_cast<char*>(parts[first].iov_base) + count,
                      parts[first].iov_len - count};
  }
}

Reply Socket::read_reply(Limit limit) {
  for (;;) {
    if (Reply reply = reader_.next()) {
      if (is_connection_error(*reply)) throw ConnectionError(std::string(text_of(*reply)));
      return reply;
    }
    check(limit);
    if (!take_in()) {
      wait_for(POLLIN, limit);
    } else if (patience_) {
      limit.extend_to(deadline_in(*patience_));
    }
  }
}

bool Socket::is_delivered() const { return tcp_info_of(descriptor_.number).tcpi_unacked == 0; }

void Socket::outlast_silence(std::chrono::milliseconds patience) {
  patience_ = patience;
  silence_ = {};
  send_probes(descriptor_.number, false);
}

void Socket::interrupt() const { shutdown(descriptor_.number, SHUT_RDWR); }

void Socket::connect(const Options& options, const Limit& limit) {
  const Addresses addresses = resolve(options, limit);
  int error = 0;
  for (const addrinfo* each = addresses.get(); each; each = each->ai_next) {
    // An address that never answers leaves time for the next.
    const Limit turn = each->ai_next ? limit.first_half() : limit;
    descriptor_.reset(socket(each->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (descriptor_.number >= 0 && silence_.count() > 0) send_probes(descriptor_.number, true);
    socklen_t size = sizeof error;
    if (descriptor_.number < 0 ||
        (::connect(descriptor_.number, each->ai_addr, each->ai_addrlen) != 0 &&
         errno != EINPROGRESS)) {
      error = errno;
    } else if (!wait_for(POLLOUT, turn)) {
      error = ETIMEDOUT;
    } else if (getsockopt(descriptor_.number, SOL_SOCKET, SO_ERROR, &error, &size) == 0 &&
               error == 0) {
      return;
    }
  }
  throw ConnectionError(std::generic_category().message(error));
}

void Socket::connect_to_path(const std::string& path) {
  sockaddr_un address{};
  address.sun_family = AF_UNIX;
  if (path.size() >= sizeof address.sun_path) throw ConnectionError("the path is too long");
  path.copy(address.sun_path, path.size());
  descriptor_.reset(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (descriptor_.number < 0 ||
      ::connect(descriptor_.number, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    throw ConnectionError(std::generic_category().message(errno));
  }
  setsockopt(descriptor_.number, SOL_SOCKET, SO_SNDBUF, &kUnixSendBytes, sizeof kUnixSendBytes);
}

// Before a password goes to a Unix socket, whose listener shows no certificate.
void Socket::require_trusted(const std::string& path) const {
  ucred listener{};
  socklen_t size = sizeof listener;
  if (getsockopt(descriptor_.number, SOL_SOCKET, SO_PEERCRED, &listener, &size) == 0 &&
      (listener.uid == 0 || listener.uid == geteuid())) {
    return;
  }
  require_no_open_folder("/", path, kMostLinks);
}

// Only the authorities in ca_file are trusted, not the system's.
void Socket::start_tls(const Options& options, const Limit& limit) {
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> settings(SSL_CTX_new(TLS_client_method()),
                                                             SSL_CTX_free);
  if (!settings ||
      SSL_CTX_load_verify_locations(settings.get(), options.ca_file.c_str(), nullptr) != 1) {
    throw ConnectionError("can't read a certificate from " + options.ca_file);
  }
  SSL_CTX_set_verify(settings.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_min_proto_version(settings.get(), TLS1_2_VERSION);
  X509_VERIFY_PARAM* expected = SSL_CTX_get0_param(settings.get());
  const std::string& host = options.host;
  if (X509_VERIFY_PARAM_set1_ip_asc(expected, host.c_str()) != 1 &&
      X509_VERIFY_PARAM_set1_host(expected, host.c_str(), host.size()) != 1) {
    throw ConnectionError("the host's name can't be checked");
  }
  tls_.reset(SSL_new(settings.get()));
  BIO* bio = tls_ ? BIO_new(quiet_socket()) : nullptr;
  if (!bio) throw std::bad_alloc();
  BIO_set_data(bio, &descriptor_.number);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
  for (;;) {
    check(limit);
    forget_errors();
    if (transferred(SSL_connect(tls_.get())) > 0) return;
    wait_for(SSL_want_write(tls_.get()) ? POLLOUT : POLLIN, limit);
  }
}

// Whether anything had arrived.
bool Socket::take_in() {
  forget_errors();
  const ReplyReader::Room room = reader_.room();
  const std::size_t most = std::min(room.size, kMostReadBytes);
  const std::size_t count =
      transferred(tls_ ? SSL_read(tls_.get(), room.start, static_cast<int>(most))
                       : recv(descriptor_.number, room.start, most, 0));
  reader_.add(count);
  may_lack_tls_ &= count == 0;
  return count > 0;
}

// False at the limit.
bool Socket::wait_for(short events, const Limit& limit) const {
  Deadline owed_since = Clock::now();
  const bool limited = silence_.count() > 0;
  for (pollfd watched{descriptor_.number, events, 0};;) {
    if (limit.has_passed()) return false;
    const auto wait = limited ? std::min(limit.next_wait(), silence_ / 8) : limit.next_wait();
    limit.count_poll();
    int ready = poll(&watched, 1, static_cast<int>(wait.count()));
    if (ready > 0) return true;
    if (ready < 0 && errno != EINTR) throw ConnectionError(std::generic_category().message(errno));
    if (!limited) continue;
    owed_since = std::max(owed_since, last_in_touch(descriptor_.number));
    if (Clock::now() - owed_since >= silence_) throw ConnectionError("timed out");
  }
}

// What to check, after a failure that may come from the credentials.
std::string Socket::hint() const {
  if (!tls_) return may_lack_tls_ ? " at once; if it has credentials, give a ca_file" : "";
  const long verdict = SSL_get_verify_result(tls_.get());
  return verdict == X509_V_OK ? "" : std::string(": ") + X509_verify_cert_error_string(verdict);
}

// The count from a read or a write, or 0 if it must wait.
std::size_t Socket::transferred(long result) const {
  if (result > 0) return static_cast<std::size_t>(result);
  if (tls_) {
    int reason = SSL_get_error(tls_.get(), static_cast<int>(result));
    if (reason == SSL_ERROR_WANT_READ || reason == SSL_ERROR_WANT_WRITE) return 0;
  } else if (result < 0 && errno == EAGAIN) {
    return 0;
  }
  if (errno == ETIMEDOUT) throw ConnectionError("timed out");
  const std::string reason = last_error();
  throw ConnectionError(reason + hint());
}

}  // namespace evbuf
