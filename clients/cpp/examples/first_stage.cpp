// The first of two filter stages. It passes one event in 10 on with a result, keeps one in 50 for
// calibration and deletes the rest. It exits once its run has ended.
#include <evbuf/client.hpp>
#include <iostream>
#include <thread>

namespace {

using evbuf::Action;
using namespace std::chrono_literals;

Action decide(const evbuf::Claim& claim) {
  if (claim.event % 10 == 0) {
    const std::uint64_t fragments = claim.fragments.size();
    const std::string result(reinterpret_cast<const char*>(&fragments), sizeof fragments);
    return Action::pass_on(claim, {}, result);
  }
  if (claim.event % 50 == 1) return {Action::Kind::keep, claim, "calib"};
  return {Action::Kind::remove, claim};
}

// A worker outlasts a failover or a gateway's restart by itself, but a single call doesn't.
bool is_known_to_have_ended(evbuf::Client& client, evbuf::Run run) try {
  return client.has_ended(run);
} catch (const evbuf::ConnectionError&) {
  return false;
} catch (const evbuf::Refused& refusal) {
  if (!evbuf::retryable(refusal.answer())) throw;
  return false;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("Usage: first_stage RUN");
  const auto run = static_cast<evbuf::Run>(std::stoul(argv[1]));

  evbuf::Client client(evbuf::Options::from_environment());
  evbuf::WorkerOptions options;
  options.slots = 32;
  options.lease = 10s;
  options.runs = run;
  evbuf::Worker worker = client.work(decide, options);
  while (!is_known_to_have_ended(client, run)) std::this_thread::sleep_for(1s);
  worker.stop();
  worker.wait();
  std::cout << "run " << run << " has ended\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
