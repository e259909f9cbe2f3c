// A filter that checks the example readout's data, keeps one event in 100 and deletes the rest.
#include <array>
#include <evbuf/client.hpp>
#include <future>
#include <iostream>
#include <numeric>

namespace {

using evbuf::Action;

Action decide(const evbuf::Claim& claim) {
  std::array<std::uint64_t, 256> expected;
  for (const evbuf::Fragment& fragment : claim.fragments) {
    std::iota(expected.begin(), expected.end(), fragment.event + fragment.subdetector);
    if (fragment.bytes != std::string_view(reinterpret_cast<char*>(&expected), sizeof expected)) {
      throw std::runtime_error("event " + std::to_string(claim.event) + " has wrong data");
    }
  }
  // An event that lacks only left-out subdetectors is filtered as usual.
  if (!claim.missing.empty()) return {Action::Kind::keep, claim, "incomplete"};
  if (claim.event % 100 == 0) return {Action::Kind::keep, claim, "physics"};
  return {Action::Kind::remove, claim};
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("Usage: filter EVENTS");
  const unsigned long events = std::stoul(argv[1]);

  evbuf::Client client(evbuf::Options::from_environment());
  std::promise<evbuf::Worker*> started;
  unsigned long finished = 0;
  evbuf::WorkerOptions options;
  options.slots = 32;
  options.lease = std::chrono::seconds(3);
  // After a refusal, such as a stale token, the event is another claim's to finish.
  options.on_outcome = [&](const Action&, const evbuf::Outcome& outcome) {
    if (outcome.ok() && ++finished == events) started.get_future().get()->stop();
  };
  // What a callback throws stops the worker, and wait throws it again.
  options.on_error = [](const evbuf::Claim&, std::exception_ptr error) {
    std::rethrow_exception(error);
  };

  const auto start = std::chrono::steady_clock::now();
  evbuf::Worker worker = client.work(decide, options);
  started.set_value(&worker);
  worker.wait();

  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  std::cout << "finished " << finished << " events, " << long(finished / took.count())
            << " a second\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
