// Drives a source for SourceScenariosTest, which describes its commands.
#include <evbuf/client.hpp>
#include <mutex>
#include <random>
#include <thread>

#include "driver.hpp"

namespace {

using evbuf::Action;
using std::chrono::milliseconds;

std::mutex mutex;
std::vector<evbuf::Claim> taken;

bool take(evbuf::Source& source, unsigned long wait_ms) {
  const std::optional<evbuf::Claim> claim = source.next(milliseconds(wait_ms));
  if (!claim) return false;
  const std::lock_guard lock(mutex);
  say("begin", claim->event);
  taken.push_back(*claim);
  return true;
}

void ask(evbuf::Source& source, unsigned long wait_ms) try {
  if (!take(source, wait_ms)) say("none");
} catch (const evbuf::Refused& refusal) {
  say("refused", name(refusal.answer()));
}

void finish(evbuf::Source& source, unsigned long choice) {
  std::unique_lock lock(mutex);
  if (taken.empty()) return;
  std::swap(taken[choice % taken.size()], taken.back());
  const evbuf::Claim claim = taken.back();
  taken.pop_back();
  lock.unlock();
  say("end", claim.event);
  for (int i = 0; i < 2; i++) {
    try {
      source.done({Action::Kind::remove, claim});
      say("accepted", claim.event);
    } catch (const std::invalid_argument&) {
      // The scenario counts the accepted ones.
    }
  }
}

void roam(evbuf::Source& source, unsigned long seed) {
  std::mt19937 draws(seed);
  while (!source.stopping()) {
    const unsigned long draw = draws() % 400;
    if (draw == 0) {
      const std::lock_guard lock(mutex);
      std::this_thread::sleep_for(milliseconds(150));
    } else if (draw < 200) {
      take(source, draw % 10);
    } else {
      finish(source, draw);
    }
  }
  finish(source, 0);
  source.close();
}

}  // namespace

int main(int, char** argv) {
  evbuf::WorkerOptions options;
  options.runs = static_cast<evbuf::Run>(std::stoul(argv[1]));
  options.slots = static_cast<unsigned>(std::stoul(argv[2]));
  options.lease = milliseconds(std::stoul(argv[3]));
  options.longest_hold = milliseconds(std::stoul(argv[4]));
  options.on_outcome = [](const Action& verdict, const evbuf::Outcome& outcome) {
    say("outcome", verdict.event, name(outcome.answer));
  };
  const evbuf::Client client(evbuf::Options::from_environment());
  evbuf::Source source = client.source(options);
  std::vector<std::thread> threads;
  for (auto words = next_command(); !words.empty(); words = next_command()) {
    if (words[0] == "done") {
      finish(source, 0);
    } else if (words[0] == "stop") {
      source.stop();
    } else {
      threads.emplace_back(words[0] == "next" ? ask : roam, std::ref(source), std::stoul(words[1]));
    }
  }
  source.close();
  for (std::thread& thread : threads) thread.join();
}
