#include "link.hpp"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "threads.hpp"

namespace evbuf {

using std::chrono::milliseconds;

namespace {

constexpr milliseconds kLeastSilence{300};
constexpr milliseconds kLongestSilence{10'000};
constexpr std::size_t kSpareLinks = 15;

// Exact as a double, as some Redis clients read it.
constexpr std::int64_t kLastWorker = (std::int64_t{1} << 53) - 1;

// They are read at each dial, when the program may have changed its folder.
Options with_absolute_files(Options options) {
  for (std::string* file : {&options.ca_file, &options.password_file.path}) {
    if (!file->empty()) *file = std::filesystem::absolute(*file);
  }
  return options;
}

Reply checked(Reply reply) {
  if (reply->kind == Item::Kind::error) throw Refused(outcome_of(*reply));
  return reply;
}

}  // namespace

std::string password_in(const std::string& file) {
  std::string password;
  std::ifstream(file) >> password;
  // Some editors put a byte order mark first.
  if (password.rfind("\xEF\xBB\xBF", 0) == 0) password.erase(0, 3);
  return password;
}

Link::Link(Options options, std::function<Deadline()> latest, std::optional<milliseconds> silence)
    : options_(with_absolute_files(std::move(options))),
      latest_(std::move(latest)),
      silence_(silence ? std::clamp(*silence, kLeastSilence, kLongestSilence)
                       : milliseconds::zero()),
      password_(options_.password) {
  if (!options_.password.empty() && options_.ca_file.empty() && !is_path(options_.host)) {
    throw std::invalid_argument("a password needs a ca_file, so that it isn't sent in the clear");
  }
  if (options_.timeout <= milliseconds::zero()) {
    throw std::invalid_argument("the timeout must be above 0");
  }
}

template <typename Exchange>
auto Link::connected(Deadline deadline, Exchange exchange) {
  const Limit limit(deadline, latest_, polls_);
  try {
    if (!socket_) {
      replace_socket(std::make_unique<Socket>(options_, silence_, limit));
      if (!options_.password.empty()) {
        socket_->send(Command("AUTH", newest_password()).encoded(), limit);
        Outcome outcome = outcome_of(*socket_->read_reply(limit));
        if (!outcome.ok()) throw Refused(outcome);
      }
      Command cluster("EV.CLUSTER");
      if (!cluster_.empty()) cluster.add(cluster_);
      socket_->send(Command("CLIENT", "SETNAME", name()).encoded() + cluster.encoded(), limit);
      socket_->read_reply(limit);  // If this is refused, the call itself will hear why.
      stay_with_cluster(socket_->read_reply(limit));
    }
    return exchange(*socket_, limit);
  } catch (const ConnectionError& error) {
    disconnect();
    throw failure(error.what());
  } catch (...) {
    disconnect();  // Or a later call could take this one's reply for its own.
    throw;
  }
}

Reply Link::call(const Command& command, milliseconds wait) {
  return checked(call_many(command.encoded(), 1, wait).front());
}

Reply Link::call_concurrently(const Command& command) {
  const auto call_if_free = [&](Link& link) -> Reply {
    const auto turn = link.try_turn(Deadline{});
    if (!turn) return nullptr;
    return checked(link.call_in_turn(command.encoded(), 1, deadline_in(options_.timeout)).front());
  };
  if (Reply reply = call_if_free(*this)) return reply;
  if (!knows_cluster_) return call(command);
  for (const std::unique_ptr<Link>& spare : spares()) {
    if (Reply reply = call_if_free(*spare)) return reply;
  }
  return spares_[waits_++ % spares_.size()]->call(command);
}

// They stay with this link's cluster, which must be known.
const std::vector<std::unique_ptr<Link>>& Link::spares() {
  std::call_once(spares_made_, [&] {
    while (spares_.size() < kSpareLinks) {
      spares_.emplace_back(std::make_unique<Link>(options_))->learn_cluster(cluster_);
    }
  });
  return spares_;
}

Reply Link::order(const Command& command) {
  const Deadline deadline = deadline_in(options_.timeout);
  const auto turn = take_turn(deadline);
  require_no_batches();
  return checked(connected(deadline, [&](Socket& socket, const Limit& limit) {
    socket.send(command.encoded(), limit);
    for (;;) {
      Reply reply = socket.read_reply(limit);
      if (text_of(*reply) != "READY") return reply;
      const auto left = std::chrono::floor<milliseconds>(deadline - Clock::now());
      socket.send(Command("EV.PROCEED", std::max(left, milliseconds::zero()).count()).encoded(),
                  limit);
    }
  }));
}

std::vector<Reply> Link::call_many(std::string_view commands, std::size_t count,
                                   milliseconds wait) {
  const Deadline deadline = deadline_in(options_.timeout) + std::max(wait, milliseconds::zero());
  const auto turn = take_turn(deadline);
  return call_in_turn(commands, count, deadline);
}

std::vector<Reply> Link::call_in_turn(std::string_view commands, std::size_t count,
                                      Deadline deadline) {
  require_no_batches();
  if (count == 0) return {};
  return connected(deadline, [&](Socket& socket, const Limit& limit) {
    socket.send(commands, limit);
    std::vector<Reply> replies;
    while (replies.size() < count) replies.push_back(socket.read_reply(limit));
    return replies;
  });
}

void Link::greet(const Command& command) {
  const Deadline deadline = deadline_in(options_.timeout);
  const auto turn = take_turn(deadline);
  connected(deadline, [&](Socket& socket, const Limit& limit) {
    socket.send(command.encoded(), limit);
    unanswered_greetings_++;
    try {
      await_greetings(socket, limit);
    } catch (const ConnectionError&) {
      if (!limit.has_passed() || !socket.is_delivered()) throw;
    }
  });
}

void Link::send_batch(const std::vector<std::string_view>& command, std::size_t size) {
  const Deadline deadline = deadline_in(options_.timeout);
  const auto turn = take_turn(deadline);
  connected(deadline, [&](Socket& socket, const Limit& limit) {
    batch_sender_ = thread_number();
    batch_sizes_.push_back(size);
    batches_in_flight_++;
    socket.send(command, limit);
  });
}

std::vector<Outcome> Link::receive_outcomes() {
  const Deadline deadline = deadline_in(options_.timeout);
  const auto turn = take_turn(deadline);
  if (batch_sizes_.empty()) throw std::logic_error("no batch is in flight");
  return connected(deadline, [&](Socket& socket, const Limit& limit) {
    await_greetings(socket, limit);
    std::vector<Outcome> outcomes = outcomes_of(*socket.read_reply(limit), batch_sizes_.front());
    batch_sizes_.pop_front();
    batches_in_flight_--;
    return outcomes;
  });
}

void Link::close() {
  std::lock_guard turn(turn_);
  disconnect();
}

void Link::interrupt() {
  const std::lock_guard lock(socket_mutex_);
  if (socket_) socket_->interrupt();
}

void Link::outlast_silence() {
  const std::lock_guard lock(socket_mutex_);
  if (socket_) socket_->outlast_silence(options_.timeout);
}

std::string Link::name() const {
  if (!options_.name.empty()) return options_.name;
  char host[256] = {};
  gethostname(host, sizeof host - 1);
  return std::string(host) + ":" + std::to_string(getpid());
}

void Link::act_as(std::int64_t worker, std::string_view cluster) {
  worker_ = worker;
  learn_cluster(cluster);
}

void Link::learn_cluster(std::string_view name) {
  if (knows_cluster_ || name.empty()) return;
  cluster_ = name;
  knows_cluster_ = true;
}

std::int64_t Link::worker() {
  if (std::int64_t none = 0; worker_ == none) {
    std::random_device random;
    worker_.compare_exchange_strong(
        none, std::uniform_int_distribution<std::int64_t>(1, kLastWorker)(random));
  }
  return worker_;
}

void Link::leave_to_parent() {
  if (const int descriptor = descriptor_.exchange(-1); descriptor >= 0) ::close(descriptor);
}

bool Link::inherited() const { return process_ != 0 && process_ != getpid(); }

std::unique_lock<std::timed_mutex> Link::take_turn(Deadline deadline) {
  std::unique_lock turn = try_turn(deadline);
  if (!turn) throw failure("timed out behind another thread's call");
  return turn;
}

std::unique_lock<std::timed_mutex> Link::try_turn(Deadline deadline) {
  // Before the lock, which a thread that the child lacks may hold.
  if (inherited()) {
    throw std::logic_error("this client was used before the fork: make a new one in the child");
  }
  process_ = getpid();
  std::unique_lock turn(turn_, deadline);
  // Outcomes are matched by their order, so only their sender may follow batches.
  if (turn && !batch_sizes_.empty() && batch_sender_ != thread_number()) {
    throw std::logic_error("another thread has batches in flight on this client");
  }
  return turn;
}

void Link::require_no_batches() const {
  if (!batch_sizes_.empty()) {
    throw std::logic_error("receive the outcomes of the batches in flight first");
  }
}

void Link::await_greetings(Socket& socket, const Limit& limit) {
  for (; unanswered_greetings_ > 0; unanswered_greetings_--) socket.read_reply(limit);
}

// Its runs and tokens would mean something else in a cluster that was formed anew.
void Link::stay_with_cluster(const Reply& reply) {
  if (reply->kind == Item::Kind::string) {
    learn_cluster(text_of(*reply));
  } else if (retryable(outcome_of(*reply).answer) ? !only_reports_ : !cluster_.empty()) {
    checked(reply);
  }
}

// The last one stays while the file is missing or empty, as during a copy.
const std::string& Link::newest_password() {
  if (options_.password == options_.password_file.as_read) {
    if (auto read = password_in(options_.password_file.path); !read.empty()) password_ = read;
  }
  return password_;
}

void Link::replace_socket(std::unique_ptr<Socket> socket) {
  const std::lock_guard lock(socket_mutex_);
  descriptor_ = socket ? socket->descriptor() : -1;
  socket_.swap(socket);
}

void Link::disconnect() {
  replace_socket(nullptr);
  unanswered_greetings_ = 0;
  batch_sizes_.clear();
  batches_in_flight_ = 0;
}

ConnectionError Link::failure(const std::string& reason) const {
  const std::string port = is_path(options_.host) ? "" : ":" + std::to_string(options_.port);
  return ConnectionError("the gateway at " + options_.host + port + ": " + reason);
}

}  // namespace evbuf
