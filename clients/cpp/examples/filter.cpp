// A filter that checks the example readout's data, keeps one event in 100 and deletes the rest.
#include <array>
#include <evbuf/client.hpp>
#include <iostream>
#include <numeric>

namespace {

using evbuf::Action;

// Work that may outlast the lease calls client.renew(claim) between its steps.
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

// How many were accepted. A stale token or a finished event leaves nothing to do.
unsigned finish(evbuf::Client& client, std::vector<Action> actions) {
  unsigned accepted = 0;
  while (!actions.empty()) {
    std::vector<evbuf::Outcome> outcomes = client.act(actions);
    std::vector<Action> again;
    for (std::size_t i = 0; i < outcomes.size(); i++) {
      if (outcomes[i].ok()) {
        accepted++;
      } else if (evbuf::retryable(outcomes[i].answer)) {
        again.push_back(actions[i]);
      } else if (outcomes[i].answer != evbuf::Answer::stale_token &&
                 outcomes[i].answer != evbuf::Answer::finished) {
        throw evbuf::Refused(outcomes[i]);
      }
    }
    actions = std::move(again);
  }
  return accepted;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("Usage: filter EVENTS");
  const unsigned long events = std::stoul(argv[1]);

  evbuf::Client client(evbuf::Options::from_environment());
  evbuf::ClaimOptions options;
  options.lease = std::chrono::seconds(3);
  const auto start = std::chrono::steady_clock::now();
  unsigned long finished = 0;
  while (finished < events) {
    options.count = static_cast<unsigned>(std::min(32UL, events - finished));
    std::vector<Action> actions;
    try {
      for (const evbuf::Claim& claim : client.claim(options)) actions.push_back(decide(claim));
    } catch (const evbuf::Refused& refusal) {
      if (!evbuf::retryable(refusal.answer())) throw;
    }
    finished += finish(client, std::move(actions));
  }

  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  std::cout << "finished " << finished << " events, " << long(finished / took.count())
            << " a second\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
