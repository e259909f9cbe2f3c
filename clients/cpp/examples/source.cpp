// A filter that asks for each event, as a framework's input module does, until its run has ended.
// It looks at subdetector 0, and reads the rest only for the one event in 100 that it keeps.
#include <evbuf/client.hpp>
#include <iostream>

namespace {

using evbuf::Action;

Action decide(evbuf::Client& client, const evbuf::Claim& claim) {
  if (claim.event % 100 != 0) return {Action::Kind::remove, claim};
  std::size_t bytes = 0;
  for (const evbuf::Fragment& fragment : client.read(claim)) bytes += fragment.bytes.size();
  return {claim, {{"physics"}, std::to_string(bytes)}};
}

bool passes(const std::runtime_error& error) {
  if (const auto* refusal = dynamic_cast<const evbuf::Refused*>(&error)) {
    return evbuf::retryable(refusal->answer()) || refusal->answer() == evbuf::Answer::stale_token;
  }
  return dynamic_cast<const evbuf::ConnectionError*>(&error) != nullptr;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("Usage: source RUN");
  const auto run = static_cast<evbuf::Run>(std::stoul(argv[1]));

  evbuf::Client client(evbuf::Options::from_environment());
  unsigned long finished = 0;
  evbuf::WorkerOptions options;
  options.slots = 32;
  options.runs = run;
  options.subdetectors = {{0}};
  options.on_outcome = [&](const Action&, const evbuf::Outcome& outcome) {
    finished += outcome.ok();
  };

  evbuf::Source source = client.source(options);
  for (;;) {
    const std::optional<evbuf::Claim> claim = source.next(std::chrono::milliseconds(500));
    // A source outlasts a failover or a gateway's restart by itself, but a single call doesn't.
    try {
      if (claim) {
        source.done(decide(client, *claim));
      } else if (client.has_ended(run)) {
        break;
      }
    } catch (const std::runtime_error& error) {
      if (!passes(error)) throw;
      if (claim) source.done({Action::Kind::give_back, *claim});
    }
  }
  source.close();
  std::cout << "finished " << finished << " events\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
