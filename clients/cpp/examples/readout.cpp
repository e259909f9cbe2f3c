// A readout that stands in for all of a run's subdetectors.
#include <evbuf/client.hpp>
#include <iostream>
#include <numeric>
#include <thread>

namespace {

constexpr std::size_t kFragmentWords = 256;  // Of 8 bytes.
constexpr std::uint64_t kBatchFragments = 512;
constexpr std::size_t kBatchesInFlight = 8;

struct Batch {
  std::vector<std::uint64_t> words;
  std::vector<evbuf::Fragment> fragments;
};

// Word i of a fragment is event + subdetector + i, so that a filter can check it.
Batch digitise(std::uint64_t first, std::uint64_t end, std::uint64_t subdetectors) {
  Batch batch{std::vector<std::uint64_t>((end - first) * kFragmentWords), {}};
  for (std::uint64_t n = first; n < end; n++) {
    evbuf::Event event = n / subdetectors;
    auto subdetector = static_cast<evbuf::Subdetector>(n % subdetectors);
    std::uint64_t* words = &batch.words[(n - first) * kFragmentWords];
    std::iota(words, words + kFragmentWords, event + subdetector);
    batch.fragments.push_back(
        {event, subdetector, {reinterpret_cast<char*>(words), kFragmentWords * sizeof *words}});
  }
  return batch;
}

// A fragment is held until it is saved, and sent again if that may help.
void settle_oldest(evbuf::Client& client, evbuf::Run run, std::deque<Batch>& in_flight) {
  Batch batch = std::move(in_flight.front());
  in_flight.pop_front();
  std::vector<evbuf::Outcome> outcomes = client.receive_outcomes();
  std::vector<evbuf::Fragment> again;
  for (std::size_t i = 0; i < outcomes.size(); i++) {
    if (outcomes[i].ok()) continue;
    if (!evbuf::retryable(outcomes[i].answer)) throw evbuf::Refused(outcomes[i]);
    again.push_back(batch.fragments[i]);
  }
  if (!again.empty()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    client.send_batch(run, again);
    in_flight.push_back({std::move(batch.words), std::move(again)});
  }
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("Usage: readout RUN SUBDETECTORS EVENTS");
  const auto run = static_cast<evbuf::Run>(std::stoul(argv[1]));
  const std::uint64_t subdetectors = std::stoull(argv[2]);
  const std::uint64_t total = std::stoull(argv[3]) * subdetectors;

  evbuf::Client client(evbuf::Options::from_environment());
  client.prepare(run);
  const auto start = std::chrono::steady_clock::now();
  std::deque<Batch> in_flight;
  for (std::uint64_t first = 0; first < total; first += kBatchFragments) {
    while (in_flight.size() >= kBatchesInFlight) settle_oldest(client, run, in_flight);
    in_flight.push_back(digitise(first, std::min(first + kBatchFragments, total), subdetectors));
    client.send_batch(run, in_flight.back().fragments);
  }
  while (!in_flight.empty()) settle_oldest(client, run, in_flight);

  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  std::cout << "saved " << total << " fragments, " << long(total / took.count()) << " a second\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
