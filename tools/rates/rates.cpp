// The C++ side of tools/library-rates, which describes the commands.
#include <atomic>
#include <ctime>
#include <evbuf/client.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono;

double seconds_since(steady_clock::time_point start) {
  return duration<double>(steady_clock::now() - start).count();
}

void put(evbuf::Client& client, evbuf::Run run, evbuf::Event events, int fragments, int bytes) {
  evbuf::Writer writer = client.writer(run);
  const std::string value(static_cast<std::size_t>(bytes), 'x');
  for (evbuf::Event event = 0; event < events; event++) {
    for (evbuf::Subdetector each = 0; each < fragments; each++) writer.put({event, each, value});
  }
  writer.close();
}

// Returns the time spent in handlers.
double work(evbuf::Client& client, bool asks, evbuf::Run run, evbuf::Event events, int fragments,
            int handler_ms) {
  std::atomic<evbuf::Event> handled{0};
  std::atomic<long> busy_us{0};
  evbuf::WorkerOptions options;
  options.slots = 32;
  options.runs = {run, run};
  const auto handle = [&](const evbuf::Claim& claim) {
    const auto start = steady_clock::now();
    if (claim.fragments.size() != static_cast<std::size_t>(fragments)) std::abort();
    std::this_thread::sleep_for(milliseconds(handler_ms));
    busy_us += static_cast<long>(seconds_since(start) * 1e6);
    handled++;
    return evbuf::Action(evbuf::Action::Kind::remove, claim);
  };
  const auto await_all = [&] {
    while (handled < events) std::this_thread::sleep_for(2ms);
  };
  if (asks) {
    evbuf::Source source = client.source(options);
    std::vector<std::thread> takers(handler_ms > 0 ? options.slots : 1);
    for (std::thread& taker : takers) {
      taker = std::thread([&] {
        while (const auto claim = source.next()) source.done(handle(*claim));
      });
    }
    await_all();
    source.stop();
    for (std::thread& taker : takers) taker.join();
  } else {
    const evbuf::Worker worker = client.work(handle, options);
    await_all();
  }
  return static_cast<double>(busy_us) / 1e6;
}

}  // namespace

int main() {
  evbuf::Client client(evbuf::Options::from_environment());
  std::string command;
  evbuf::Run run;
  evbuf::Event events;
  for (int fragments, last; std::cin >> command >> run >> events >> fragments >> last;) {
    if (command == "put") put(client, run, events, fragments, last);
    const bool asks = command == "source";
    std::cout << (command == "put" ? 0 : work(client, asks, run, events, fragments, last))
              << std::endl;
  }
}
