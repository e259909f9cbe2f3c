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
  const auto handle = [](const evbuf::Claim& claim) {
    say("begin", claim.event);
    return perform(std::string(claim.fragments[0].bytes), claim);
  };
  evbuf::Worker worker = evbuf::Client(evbuf::Options::from_environment()).work(handle, options);
  for (auto words = next_command(); !words.empty(); words = next_command()) {
    if (words[0] == "stop") {
      worker.stop();
      say("stopping");
    } else if (words[0] == "fork") {
      if (fork() == 0) return 0;
      int status = 0;
      wait(&status);
      say("child", status);
    } else {
      go.set_value();
    }
  }
}
