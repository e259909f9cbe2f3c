// Drives a worker loop for WorkerScenariosTest, which describes its steps.
#include <sys/wait.h>
#include <unistd.h>

#include <evbuf/client.hpp>
#include <future>
#include <thread>

#include "driver.hpp"

namespace {

using evbuf::Action;
using std::chrono::milliseconds;

std::promise<void> go;
const std::shared_future<void> gone = go.get_future();

void stall(unsigned long ms) {
  const std::string script =
      "kill -STOP $PPID; sleep " + std::to_string(ms / 1000.0) + "; kill -CONT $PPID";
  if (std::system(script.c_str()) != 0) std::abort();
}

std::optional<Action> perform(const std::string& steps, const evbuf::Claim& claim) {
  std::istringstream stream(steps);
  for (std::string step; stream >> step;) {
    const std::size_t sign = step.find('=');
    const unsigned long amount = sign == std::string::npos ? 0 : std::stoul(step.substr(sign + 1));
    step = step.substr(0, sign);
    if (step == "sleep") std::this_thread::sleep_for(milliseconds(amount));
    if (step == "wait") gone.wait();
    if (step == "stall") stall(amount);
    if (step == "die") _exit(139);
    if (step == "throw") throw std::runtime_error("no luck");
    if (step == "keep") return Action(claim, {{"physics"}, std::string(amount, '\0')});
    if (step == "none") return std::nullopt;
  }
  return Action(Action::Kind::remove, claim);
}

std::optional<Action> handle(const evbuf::Claim& claim) {
  say("begin", claim.event);
  return perform(std::string(claim.fragments[0].bytes), claim);
}

void take(evbuf::Source& source) try {
  while (const std::optional<evbuf::Claim> claim = source.next()) {
    if (const std::optional<Action> verdict = handle(*claim)) source.done(*verdict);
  }
} catch (const evbuf::Refused& refusal) {
  say("refused", name(refusal.answer()));
}

// A forked child returns at once.
void obey(const std::function<void()>& stop) {
  for (auto words = next_command(); !words.empty(); words = next_command()) {
    if (words[0] == "stop") {
      stop();
      say("stopping");
    } else if (words[0] == "fork") {
      if (fork() == 0) return;
      int status = 0;
      wait(&status);
      say("child", status);
    } else {
      go.set_value();
    }
  }
}

}  // namespace

int main(int, char** argv) {
  evbuf::WorkerOptions options;
  options.runs = static_cast<evbuf::Run>(std::stoul(argv[1]));
  options.slots = static_cast<unsigned>(std::stoul(argv[2]));
  options.lease = milliseconds(std::stoul(argv[3]));
  options.longest_hold = milliseconds(std::stoul(argv[4]));
  options.on_outcome = [&](const Action& verdict, const evbuf::Outcome& outcome) {
    say("outcome", verdict.event, name(outcome.answer));
    perform(argv[5], {});
  };
  options.on_error = [](const evbuf::Claim& claim, std::exception_ptr) {
    say("error", claim.event);
  };
  const evbuf::Client client(evbuf::Options::from_environment());
  const char* const threads = std::getenv("SOURCE_THREADS");
  if (!threads) {
    evbuf::Worker worker = client.work(handle, options);
    obey([&] { worker.stop(); });
    return 0;
  }
  evbuf::Source source = client.source(options);
  std::vector<std::thread> takers(std::stoul(threads));
  for (std::thread& taker : takers) taker = std::thread(take, std::ref(source));
  obey([&] { source.stop(); });
  source.stop();
  for (std::thread& taker : takers) taker.join();
}
