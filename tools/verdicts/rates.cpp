// The C++ side of tools/verdict-rates, which describes the commands.
#include <evbuf/client.hpp>
#include <iostream>

namespace {

double timed(const std::function<void()>& calls) {
  const auto start = std::chrono::steady_clock::now();
  calls();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

void put(evbuf::Writer writer, evbuf::Event events, unsigned fragments, const std::string& value) {
  for (evbuf::Event event = 0; event < events; event++) {
    for (evbuf::Subdetector each = 0; each < fragments; each++) writer.put({event, each, value});
  }
  writer.close();
}

double decide(evbuf::Client& client, bool passes, evbuf::Run run, std::size_t left, unsigned batch,
              const std::string& result) {
  evbuf::ClaimOptions options;
  options.runs = run;
  options.stage = passes ? "first" : "second";
  options.count = batch;
  options.subdetectors.emplace();
  double seconds = 0;
  while (left > 0) {
    const std::vector<evbuf::Claim> claims = client.claim(options);
    left -= claims.size();
    seconds += timed([&] {
      std::vector<evbuf::Action> verdicts;
      for (const evbuf::Claim& claim : claims) {
        verdicts.push_back(passes ? evbuf::Action::pass_on(claim, {}, result)
                                  : evbuf::Action(claim, evbuf::Decision{{"calib"}, result}));
      }
      for (const evbuf::Outcome& outcome : client.act(verdicts)) {
        if (!outcome.ok()) throw evbuf::Refused(outcome);
      }
    });
  }
  return seconds;
}

void clear(evbuf::Client& client, evbuf::Run run, std::size_t left) {
  evbuf::ClaimOptions options;
  options.runs = run;
  options.kept = true;
  options.count = 256;
  options.subdetectors.emplace();
  while (left > 0) {
    std::vector<evbuf::Action> deletes;
    for (const evbuf::Claim& claim : client.claim(options)) {
      deletes.emplace_back(evbuf::Action::Kind::remove, claim);
    }
    for (const evbuf::Outcome& outcome : client.act(deletes)) left -= outcome.ok();
  }
}

double obey(evbuf::Client& client, const std::string& command, evbuf::Run run) {
  if (command == "close") return timed([&] { client.close_block(run, 0); });
  unsigned events, count, size;
  std::cin >> events;
  if (command == "clear") return timed([&] { clear(client, run, events); });
  std::cin >> count >> size;
  const std::string bytes(size, 'x');
  if (command == "put") return timed([&] { put(client.writer(run), events, count, bytes); });
  return decide(client, command == "pass", run, events, count, bytes);
}

}  // namespace

int main() {
  evbuf::Client client(evbuf::Options::from_environment());
  std::string command;
  for (evbuf::Run run; std::cin >> command >> run;) {
    std::cout << obey(client, command, run) << std::endl;
  }
}
