// Needs an operator's gateway, as client_test.cpp does.
#include <atomic>
#include <evbuf/client.hpp>
#include <future>
#include <iostream>
#include <thread>

#include "check.hpp"

namespace {

using namespace std::chrono_literals;
using evbuf::Action;

void it_renews_releases_and_keeps_within_its_slots(evbuf::Client& client) {
  constexpr unsigned kEvents = 20;
  client.open_run(3000, 1);
  for (evbuf::Event event = 0; event < kEvents; event++) client.put(3000, {event, 0, "x"});
  std::atomic<unsigned> running{0}, errors{0}, deleted{0}, released{0};
  std::atomic<bool> crowded{false};
  std::promise<void> done;
  evbuf::WorkerOptions options;
  options.slots = 4;
  options.lease = 1s;
  options.on_error = [&](const evbuf::Claim&, std::exception_ptr) { errors++; };
  options.on_outcome = [&](const Action& verdict, const evbuf::Outcome& outcome) {
    CHECK(outcome.ok());
    if (verdict.kind == Action::Kind::release) released++;
    if (verdict.kind == Action::Kind::remove && ++deleted == kEvents) done.set_value();
  };
  evbuf::Worker worker = client.work(
      [&](const evbuf::Claim& claim) {
        if (claim.event == 1 && claim.attempt == 1) throw std::runtime_error("no luck");
        if (++running > 4) crowded = true;
        std::this_thread::sleep_for(claim.event == 0 ? 1500ms : 10ms);
        running--;
        return Action(Action::Kind::remove, claim);
      },
      options);
  done.get_future().wait_for(20s);
  worker.stop();
  worker.wait();
  CHECK(deleted == kEvents && released == 1 && errors == 1 && !crowded);
}

void a_final_refusal_ends_it(evbuf::Client& client) {
  evbuf::WorkerOptions options;
  options.lease = 1ms;
  evbuf::Worker worker = client.work([](const evbuf::Claim&) { return std::nullopt; }, options);
  CHECK(refusal_of([&] { worker.wait(); }) == evbuf::Answer::invalid);
}

}  // namespace

int main() try {
  evbuf::Client client(evbuf::Options::from_environment());
  for (evbuf::ClaimOptions all{256, 30s, 0ms, {}, false};;) {
    const std::vector<evbuf::Claim> left_by_other_tests = client.claim(all);
    if (left_by_other_tests.empty()) break;
    for (const evbuf::Claim& claim : left_by_other_tests) client.remove(claim);
  }
  it_renews_releases_and_keeps_within_its_slots(client);
  a_final_refusal_ends_it(client);
  std::cout << "passed\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
