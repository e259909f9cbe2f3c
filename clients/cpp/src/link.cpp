#include "link.hpp"

#include <openssl/err.h>
#include <openssl/x509v3.h>
#include <sys/socket.h>

#include <cerrno>
#include <system_error>

namespace evbuf {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kReadBytes = 64 << 10;
constexpr std::size_t kMostWriteBytes = 1 << 30;

timeval to_timeval(milliseconds time) { return {time.count() / 1000, time.count() % 1000 * 1000}; }

template <typename Transfer>
int despite_signals(Transfer transfer) {
  ssize_t count;
  do {
    count = transfer();
  } while (count < 0 && errno == EINTR);
  return static_cast<int>(count);
}

int socket_of(BIO* bio) { return static_cast<redisContext*>(BIO_get_data(bio))->fd; }

// OpenSSL's own socket would end the program with SIGPIPE when a gateway goes away.
const BIO_METHOD* quiet_socket() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "evbuf socket");
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int count) {
      return despite_signals(
          [&] { return send(socket_of(bio), bytes, static_cast<size_t>(count), MSG_NOSIGNAL); });
    });
    BIO_meth_set_read(made, [](BIO* bio, char* bytes, int count) {
      return despite_signals(
          [&] { return recv(socket_of(bio), bytes, static_cast<size_t>(count), 0); });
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
  if (errno == 0) return "it closed the connection";
  return errno == EAGAIN ? "timed out" : std::generic_category().message(errno);
}

}  // namespace

Outcome outcome_of(const redisReply& reply) {
  std::string_view text = text_of(reply);
  if (reply.type != REDIS_REPLY_ERROR) {
    return {text == name(Answer::saved) ? Answer::saved : Answer::ok, {}};
  }
  std::string_view first = text.substr(0, text.find(' '));
  for (int code = 0; code <= static_cast<int>(Answer::damaged); code++) {
    if (first == name(Answer{code})) {
      return {Answer{code}, std::string(text.substr(std::min(first.size() + 1, text.size())))};
    }
  }
  bool unproved = first == "NOAUTH" || first == "WRONGPASS";
  return {unproved ? Answer::denied : Answer::invalid, std::string(text)};
}

void Command::append_to(std::string& out) const {
  char* formatted = nullptr;
  auto length = redisFormatCommandArgv(&formatted, static_cast<int>(starts_.size()),
                                       const_cast<const char**>(starts_.data()), lengths_.data());
  std::unique_ptr<char, decltype(&redisFreeCommand)> owner(formatted, redisFreeCommand);
  if (length < 0) throw std::bad_alloc();
  out.append(formatted, static_cast<std::size_t>(length));
}

Link::Link(Options options) : options_(std::move(options)), received_(kReadBytes) {
  if (!options_.password.empty() && options_.ca_file.empty()) {
    throw std::invalid_argument("a password needs a ca_file, so that it isn't sent in the clear");
  }
}

Reply Link::call(const Command& command, milliseconds wait) {
  check_idle();
  append(command);
  Reply reply = receive(wait);
  if (reply->type == REDIS_REPLY_ERROR) throw Refused(outcome_of(*reply));
  return reply;
}

void Link::check_idle() const {
  if (unanswered_ > 0) {
    throw std::logic_error("receive the outcomes of the batches in flight first");
  }
}

void Link::append(const Command& command) {
  command.append_to(unsent_);
  unanswered_++;
}

void Link::flush() {
  if (!context_) connect();
  write(unsent_);
  unsent_.clear();
}

Reply Link::receive(milliseconds wait) {
  if (unanswered_ == 0) throw std::logic_error("no batch is in flight");
  flush();
  Reply reply = read_reply(wait);
  unanswered_--;
  return reply;
}

void Link::connect() {
  timeval timeout = to_timeval(options_.timeout);
  context_.reset(redisConnectWithTimeout(options_.host.c_str(), options_.port, timeout));
  if (!context_) fail("out of memory");
  if (context_->err || redisSetTimeout(context_.get(), timeout) != REDIS_OK) fail(context_->errstr);
  context_->reader->maxbuf = 0;  // Or hiredis would free its buffer after every large reply.
  stream_.reset(BIO_new(quiet_socket()));
  if (!stream_) fail("out of memory");
  BIO_set_data(stream_.get(), context_.get());
  BIO_set_init(stream_.get(), 1);
  if (!options_.ca_file.empty()) start_tls();
  if (!options_.password.empty()) authenticate();
}

void Link::start_tls() {
  forget_errors();
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> settings(SSL_CTX_new(TLS_client_method()),
                                                             SSL_CTX_free);
  if (!settings ||
      SSL_CTX_load_verify_locations(settings.get(), options_.ca_file.c_str(), nullptr) != 1) {
    fail("can't read a certificate from " + options_.ca_file);
  }
  SSL_CTX_set_verify(settings.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_min_proto_version(settings.get(), TLS1_2_VERSION);
  X509_VERIFY_PARAM* expected = SSL_CTX_get0_param(settings.get());
  const std::string& host = options_.host;
  if (X509_VERIFY_PARAM_set1_ip_asc(expected, host.c_str()) != 1 &&
      X509_VERIFY_PARAM_set1_host(expected, host.c_str(), host.size()) != 1) {
    fail("the host's name can't be checked");
  }
  BIO* tls = BIO_new_ssl(settings.get(), /*client=*/1);
  if (!tls) fail("out of memory");
  stream_.reset(BIO_push(tls, stream_.release()));
  forget_errors();
  if (BIO_do_handshake(stream_.get()) != 1) fail("no TLS: " + last_error());
}

void Link::authenticate() {
  std::string command;
  Command("AUTH", options_.password).append_to(command);
  write(command);
  Outcome outcome = outcome_of(*read_reply({}));
  if (!outcome.ok()) {
    disconnect();
    throw Refused(outcome);
  }
}

Reply Link::read_reply(milliseconds wait) {
  for (;;) {
    void* reply = nullptr;
    if (redisGetReplyFromReader(context_.get(), &reply) != REDIS_OK) fail(context_->errstr);
    if (reply) return Reply(static_cast<redisReply*>(reply), freeReplyObject);
    if (redisSetTimeout(context_.get(), to_timeval(options_.timeout + wait)) != REDIS_OK) {
      fail(context_->errstr);
    }
    forget_errors();
    int count = BIO_read(stream_.get(), received_.data(), static_cast<int>(received_.size()));
    if (count <= 0) fail(last_error());
    if (redisReaderFeed(context_->reader, received_.data(), static_cast<size_t>(count)) !=
        REDIS_OK) {
      fail(context_->reader->errstr);
    }
  }
}

void Link::write(std::string_view bytes) {
  while (!bytes.empty()) {
    forget_errors();
    int most = static_cast<int>(std::min(bytes.size(), kMostWriteBytes));
    int count = BIO_write(stream_.get(), bytes.data(), most);
    if (count <= 0) fail(last_error());
    bytes.remove_prefix(static_cast<std::size_t>(count));
  }
}

void Link::disconnect() {
  stream_.reset();
  context_.reset();
  unsent_.clear();
  unanswered_ = 0;
}

void Link::fail(const std::string& reason) {
  ConnectionError error("the gateway at " + options_.host + ":" + std::to_string(options_.port) +
                        ": " + reason);
  disconnect();
  throw error;
}

}  // namespace evbuf
