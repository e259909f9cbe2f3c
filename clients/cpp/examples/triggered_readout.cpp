// A trigger and its readouts in one: it makes events at a set rate, pauses while the cluster is
// busy, and after a restart goes on from the last event that it knew to be saved.
#include <array>
#include <evbuf/client.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <numeric>
#include <thread>

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// By a rename, so that a kill leaves the old number or the new one.
void note_progress(const std::string& file, evbuf::Event next) {
  if (!(std::ofstream(file + ".new") << next << std::endl)) {
    throw std::runtime_error("can't write " + file + ".new");
  }
  std::filesystem::rename(file + ".new", file);
}

int main(int argc, char** argv) try {
  if (argc != 6 || std::stod(argv[4]) <= 0) {
    throw std::invalid_argument(
        "Usage: triggered_readout RUN SUBDETECTORS EVENTS EVENTS-PER-SECOND PROGRESS-FILE");
  }
  const auto run = static_cast<evbuf::Run>(std::stoul(argv[1]));
  const auto subdetectors = static_cast<evbuf::Subdetector>(std::stoul(argv[2]));
  const evbuf::Event events = std::stoull(argv[3]);
  const auto gap = std::chrono::duration_cast<Clock::duration>(1s / std::stod(argv[4]));
  const std::string progress_file = argv[5];
  evbuf::Event first = 0;
  std::ifstream(progress_file) >> first;

  evbuf::Options options = evbuf::Options::from_environment();
  options.timeout = 10min;
  evbuf::Client client(options);
  evbuf::BusyWatch watch = client.watch_busy();
  evbuf::WriterOptions checked;
  checked.on_outcome = [](const evbuf::Fragment&, const evbuf::Outcome& outcome) {
    // After a restart it repeats up to a second of events, which the farm may long have finished.
    if (!outcome.ok() && outcome.answer != evbuf::Answer::finished) throw evbuf::Refused(outcome);
  };
  evbuf::Writer writer = client.writer(run, checked);

  Clock::duration paused{};
  std::array<std::uint64_t, 256> words;
  auto due = Clock::now();
  auto noted = due;
  for (evbuf::Event event = first; event < events; event++) {
    std::this_thread::sleep_until(due += gap);
    // Asked between events, so that every event that has begun gets all its fragments.
    if (watch.busy()) {
      const auto start = Clock::now();
      if (!watch.wait_until_clear(10min)) throw std::runtime_error("busy for ten minutes");
      due = Clock::now();
      paused += due - start;
    }
    for (evbuf::Subdetector subdetector = 0; subdetector < subdetectors; subdetector++) {
      // Word i is event + subdetector + i, so that a filter can check it.
      std::iota(words.begin(), words.end(), event + subdetector);
      writer.put({event, subdetector, {reinterpret_cast<char*>(&words), sizeof words}});
    }
    if (Clock::now() - noted > 1s) {
      writer.flush();
      note_progress(progress_file, event + 1);
      due = noted = Clock::now();
    }
  }
  writer.close();
  note_progress(progress_file, events);
  std::cout << "saved the events from " << first << " up to " << events << ", and paused for "
            << std::chrono::duration<double>(paused).count() << " s\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
