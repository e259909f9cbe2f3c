// A filter that asks for each event, as a framework's input module does, until its run has ended.
// It looks at subdetector 0, and reads the rest only for the one event in 100 that it keeps.
#include <evbuf/client.hpp>
#include <iostream>

int main(int argc, char** argv) try {
  using evbuf::Action;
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
    if (!claim) {
      if (client.has_ended(run)) break;
    } else if (claim->event % 100 == 0) {
      std::size_t bytes = 0;
      for (const evbuf::Fragment& fragment : client.read(*claim)) bytes += fragment.bytes.size();
      source.done({*claim, {{"physics"}, std::to_string(bytes)}});
    } else {
      source.done({Action::Kind::remove, *claim});
    }
  }
  source.close();
  std::cout << "finished " << finished << " events\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
