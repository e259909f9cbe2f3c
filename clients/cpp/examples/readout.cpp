// A readout that stands in for all of a run's subdetectors.
#include <array>
#include <evbuf/client.hpp>
#include <iostream>
#include <numeric>

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("Usage: readout RUN SUBDETECTORS EVENTS");
  const auto run = static_cast<evbuf::Run>(std::stoul(argv[1]));
  const auto subdetectors = static_cast<evbuf::Subdetector>(std::stoul(argv[2]));
  const evbuf::Event events = std::stoull(argv[3]);

  // The writer throws if a fragment is refused for good, or if it is stuck for ten minutes.
  evbuf::Options options = evbuf::Options::from_environment();
  options.timeout = std::chrono::minutes(10);
  evbuf::Writer writer = evbuf::Client(options).writer(run);

  const auto start = std::chrono::steady_clock::now();
  std::array<std::uint64_t, 256> words;
  for (evbuf::Event event = 0; event < events; event++) {
    for (evbuf::Subdetector subdetector = 0; subdetector < subdetectors; subdetector++) {
      // Word i is event + subdetector + i, so that a filter can check it.
      std::iota(words.begin(), words.end(), event + subdetector);
      writer.put({event, subdetector, {reinterpret_cast<char*>(&words), sizeof words}});
    }
  }
  writer.close();

  const std::uint64_t total = events * subdetectors;
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  std::cout << "saved " << total << " fragments, " << long(total / took.count()) << " a second\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
