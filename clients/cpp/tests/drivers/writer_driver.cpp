// Drives a writer and a busy watch. WriterSession, in the gateway's tests, describes the commands.
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <evbuf/client.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "driver.hpp"

namespace {

using Words = std::vector<std::string>;

evbuf::Client* client;
evbuf::Writer* writer;
std::atomic<long> dawdle_ms{0};

void tell(const std::string& thread, const evbuf::Lost& lost) {
  for (const evbuf::Loss& loss : lost.losses()) {
    say("lost", thread, loss.event, name(loss.outcome.answer));
  }
}

void put(const Words& words) {
  const std::string bytes(std::stoul(words[2]), '\0');
  for (std::size_t i = 3; i < words.size(); i++) {
    try {
      writer->put({std::stoull(words[i]), 0, bytes});
    } catch (const evbuf::Lost& lost) {
      tell(words[0], lost);
    }
  }
}

void watch() {
  evbuf::BusyWatch flag = client->watch_busy();
  while (!flag.wait_until_clear(std::chrono::milliseconds(50)) && !flag.trouble()) continue;
  say("watch", flag.busy() ? "busy" : "clear", flag.trouble().value_or(""));
  if (fork() == 0) _exit(flag.busy());
  int status = 0;
  wait(&status);
  say("child", WEXITSTATUS(status) ? "busy" : "clear");
}

void obey(const Words& words) {
  const std::string& verb = words[1];
  std::string_view answer = "OK";
  try {
    if (verb == "log") flockfile(stderr);
    if (verb == "put" || verb == "abandon" || verb == "log") put(words);
    if (verb == "log") std::raise(SIGTERM);
    if (verb == "abandon" || verb == "exit") std::exit(0);
    if (verb == "stream") {
      for (evbuf::Event event = std::stoull(words[2]);; event++) writer->put({event, 0, ""});
    }
    if (verb == "dawdle") dawdle_ms = std::stol(words[2]);
    if (verb == "flush") writer->flush();
    if (verb == "close") writer->close();
    if (verb == "watch") watch();
    if (verb == "unclosed") {
      const evbuf::RunSummary summary = client->summary(std::stoul(words[2]));
      for (const auto& each : summary.unclosed_writers) {
        say("unclosed", summary.unclosed, each.name, each.after_event.value());
      }
    }
  } catch (const evbuf::Lost& lost) {
    tell(words[0], lost);
    answer = "LOST";
  } catch (const evbuf::Refused& refusal) {
    answer = name(refusal.answer());
  } catch (const std::logic_error&) {
    answer = "CLOSED";
  }
  say("done", words[0], answer);
}

// Obeys commands in order, until an empty one.
class Thread {
 public:
  ~Thread() {
    submit({});
    thread_.join();
  }

  void submit(Words words) {
    std::lock_guard lock(mutex_);
    queue_.push_back(std::move(words));
    submitted_.notify_one();
  }

 private:
  Words next() {
    std::unique_lock lock(mutex_);
    submitted_.wait(lock, [this] { return !queue_.empty(); });
    Words words = std::move(queue_.front());
    queue_.pop_front();
    return words;
  }

  std::mutex mutex_;
  std::condition_variable submitted_;
  std::deque<Words> queue_;
  std::thread thread_{[this] {
    for (Words words = next(); !words.empty(); words = next()) obey(words);
  }};
};

}  // namespace

int main(int, char** argv) {
  evbuf::Options connection = evbuf::Options::from_environment();
  connection.timeout = std::chrono::milliseconds(std::stol(argv[3]));
  evbuf::WriterOptions options;
  options.buffer_bytes = std::stoul(argv[2]);
  if (argv[4] == std::string("true")) {
    options.on_outcome = [](const evbuf::Fragment& fragment, const evbuf::Outcome& outcome) {
      std::this_thread::sleep_for(std::chrono::milliseconds(dawdle_ms.exchange(0)));
      say("outcome", fragment.event,
          std::string(name(outcome.answer)) + (outcome.stopped() ? " stopped" : ""));
    };
  }
  evbuf::Client own_client(connection);
  evbuf::Writer own_writer = own_client.writer(std::stoul(argv[1]), options);
  client = &own_client;
  writer = &own_writer;
  std::signal(SIGTERM, [](int) {
    writer->try_close();
    _exit(0);
  });
  std::map<std::string, Thread> threads;
  for (Words words = next_command(); !words.empty(); words = next_command()) {
    words[0] == "main" ? obey(words) : threads[words[0]].submit(words);
  }
  writer->close();
}
