// What program.py does, with the C++ library.
#include <algorithm>
#include <evbuf/client.hpp>
#include <iostream>
#include <mutex>
#include <random>
#include <sstream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using evbuf::Action;
using std::to_string;
using std::this_thread::sleep_for;
using Words = std::vector<std::string>;

constexpr auto kLease = 6000ms;
constexpr evbuf::Run kLastFilteredRun = 2;
const std::vector<Words> kStreams{{}, {"mu"}, {"calib"}, {"tla"}, {"calib", "tla"}, {"mu", "tla"}};

std::string now() { return to_string(std::chrono::steady_clock::now().time_since_epoch() / 1ns); }

std::size_t draw_below(std::size_t bound) {
  thread_local std::mt19937 random{std::random_device{}()};
  return random() % bound;
}

void log(const Words& words) {
  static std::mutex mutex;
  std::string line;
  for (const std::string& word : words) line += (word.empty() ? "-" : word) + " ";
  line.back() = '\n';
  const std::lock_guard lock(mutex);
  std::cout << line << std::flush;
}

void append(std::string& list, const std::string& item) {
  list += (list.empty() ? "" : ",") + item;
}

template <typename Item>
std::string listed(const std::vector<Item>& items) {
  std::ostringstream list;
  for (const Item& item : items) list << (&item == items.data() ? "" : ",") << item;
  return list.str();
}

std::string value(evbuf::Run run, evbuf::Event event, unsigned subdetector, std::size_t size) {
  std::string bytes = to_string(run) + "/" + to_string(event) + "/" + to_string(subdetector) + ";";
  while (bytes.size() < size) bytes += bytes;
  return bytes.substr(0, size);
}

std::string describe(evbuf::Run run, const evbuf::Fragment& it) {
  const bool right = it.bytes == value(run, it.event, it.subdetector, it.bytes.size());
  return to_string(it.subdetector) + ":" + (right ? to_string(it.bytes.size()) : "-1");
}

// Returns the answer's name.
template <typename Call>
std::string attempt(Call call) {
  try {
    call();
    return "OK";
  } catch (const evbuf::Refused& refusal) {
    std::cerr << refusal.what() << "\n";
    return std::string(name(refusal.answer()));
  } catch (const evbuf::ConnectionError& error) {
    std::cerr << error.what() << "\n";
    return "UNKNOWN";
  }
}

void readout(evbuf::Client& client) {
  std::map<evbuf::Run, evbuf::Writer> writers;
  for (evbuf::Run run = 1; run <= kLastFilteredRun; run++) {
    evbuf::WriterOptions options;
    options.on_outcome = [run](const evbuf::Fragment& it, const evbuf::Outcome& outcome) {
      log({"saved", to_string(run), to_string(it.event), now(), to_string(it.subdetector),
           std::string(name(outcome.answer))});
    };
    writers.emplace(run, client.writer(run, options));
  }
  evbuf::Run run;
  evbuf::Event event;
  evbuf::Subdetector subdetector;
  for (std::size_t size; std::cin >> run >> event >> subdetector >> size;) {
    log({"put", to_string(run), to_string(event), now(), to_string(subdetector), to_string(size)});
    writers.at(run).put({event, subdetector, value(run, event, subdetector, size)});
  }
  for (auto& each : writers) each.second.close();
}

std::string sizes_of(evbuf::Run run, const evbuf::Fragments& fragments, std::string sizes = {}) {
  for (const evbuf::Fragment& each : fragments) append(sizes, describe(run, each));
  return sizes;
}

Action draw_verdict(const std::string& stage, const evbuf::Claim& claim) {
  std::string result;
  for (std::size_t i = draw_below(4); i > 0; i--) result += to_string(claim.token) + ";";
  const std::size_t draw = draw_below(100);
  if (draw < 3) return {Action::Kind::release, claim};
  if (draw < 6) return {Action::Kind::give_back, claim};
  if (draw < 20 || stage == "archive") return {Action::Kind::remove, claim};
  if (draw < 35 || stage == "c") return {claim, {kStreams[draw_below(kStreams.size())], result}};
  return Action::pass_on(claim, draw < 45 ? "c" : "", result);
}

Action decide(const std::string& stage, const std::string& sent, const evbuf::Claim& claim,
              const std::string& sizes) {
  static const Words kinds{"renew", "release", "delete", "keep", "give_back", "pass"};
  const std::string run = to_string(claim.run), event = to_string(claim.event);
  log({"claim", run, event, now(), sent, to_string(claim.token), stage, to_string(claim.attempt),
       claim.incomplete.value_or(""), listed(claim.missing), listed(claim.freed),
       listed(claim.streams()), claim.result, sizes});
  Action action = draw_verdict(stage, claim);
  log({"verdict", run, event, now(), to_string(claim.token),
       kinds[static_cast<std::size_t>(action.kind)], action.stream, action.result});
  return action;
}

void log_outcome(const Action& action, const evbuf::Outcome& outcome) {
  log({"outcome", to_string(action.run), to_string(action.event), now(), to_string(action.token),
       std::string(name(outcome.answer))});
}

template <typename Options>
Options queue(const std::string& stage, evbuf::Run first_run) {
  Options options;
  options.kept = stage == "archive";
  options.stage = options.kept ? "" : stage;
  options.runs = {first_run, kLastFilteredRun};
  options.lease = kLease;
  return options;
}

void loop(evbuf::Client& client, const std::string& stage, evbuf::Run first_run) {
  auto options = queue<evbuf::WorkerOptions>(stage, first_run);
  options.slots = 8;
  options.on_outcome = log_outcome;
  const auto handle = [&](const evbuf::Claim& claim) {
    Action action = decide(stage, "0", claim, sizes_of(claim.run, claim.fragments));
    sleep_for(draw_below(400) == 0 ? kLease * 3 / 2 : 10ms);
    return action;
  };
  evbuf::Worker worker = client.work(handle, options);
  std::cin.get();
  worker.stop();
  worker.wait();
}

void settle(evbuf::Client& client, std::vector<Action> actions) {
  while (!actions.empty()) {
    std::vector<evbuf::Outcome> outcomes(actions.size(), {evbuf::Answer::unknown, ""});
    attempt([&] { outcomes = client.act(actions); });
    std::vector<Action> again;
    for (std::size_t i = 0; i < actions.size(); i++) {
      log_outcome(actions[i], outcomes[i]);
      if (retryable(outcomes[i].answer)) again.push_back(actions[i]);
    }
    actions = again;
    sleep_for(actions.empty() ? 0ms : 100ms);
  }
}

void batches(evbuf::Client& client, const std::string& stage, evbuf::Run first_run) {
  for (;;) {
    auto options = queue<evbuf::ClaimOptions>(stage, first_run);
    options.count = 16;
    options.wait = 500ms;
    if (draw_below(4) == 0) options.subdetectors = {{1, 3}};
    const std::string sent = now();
    std::vector<evbuf::Claim> claims;
    attempt([&] { claims = client.claim(options); });
    std::vector<Action> actions;
    for (const evbuf::Claim& claim : claims) {
      std::string sizes = sizes_of(claim.run, claim.fragments);
      const auto read = [&] { sizes = sizes_of(claim.run, client.read(claim, {{0, 2}}), sizes); };
      if (options.subdetectors && attempt(read) != "OK") sizes = "?";
      actions.push_back(decide(stage, sent, claim, sizes));
    }
    sleep_for(30ms);
    settle(client, actions);
    if (draw_below(4) == 0) settle(client, actions);
  }
}

evbuf::RunSettings settings_for(unsigned share, std::int64_t head_start_ms, std::string held) {
  evbuf::RunSettings settings;
  settings.stages = {"a", "b", "c"};
  if (!held.empty()) settings.held = {held};
  settings.block_size = 200;
  settings.partial_streams = {"calib=0", "tla=none", "burst=2-3"};
  settings.claim_after = 300ms;
  settings.quarantine_after = 100;
  settings.max_fill_percent = share;
  settings.head_start = head_start_ms * 1ms;
  return settings;
}

Words words_of(const evbuf::BlockLedger& it) {
  std::string streams;
  for (const auto& [stream, count] : it.streams) append(streams, stream + ":" + to_string(count));
  Words words{it.state, it.missing_events.value(), it.incomplete_events.value(), streams};
  for (auto count : {it.begun, it.unfiltered, it.kept, it.deleted, it.archived, it.discarded}) {
    words.push_back(to_string(count));
  }
  return words;
}

// Returns the words of the reply.
Words obey(evbuf::Client& client, const std::string& command, evbuf::Run run, evbuf::Event first,
           evbuf::Event last, const std::string& name) {
  Words reply;
  if (command == "open") client.open_run_with(run, 4, settings_for(first, last, name));
  if (command == "hold") client.hold_run(run, name);
  if (command == "resume") client.resume_run(run, name);
  if (command == "span") client.keep_span(run, first, last, name);
  if (command == "close_block") client.close_block(run, first);
  if (command == "close") client.close_run(run);
  if (command == "take_back") return {to_string(client.take_back(run, first))};
  if (command == "discard") return {to_string(client.discard_run(run))};
  if (command == "ended") return {to_string(client.has_ended(run, name == "archive"))};
  if (command == "busy") return {client.busy(run).cause.value_or("")};
  if (command == "block") return words_of(client.block_ledger(run, first));
  if (command == "put") {
    for (evbuf::Subdetector each = 0; each < 4; each++) {
      client.put(run, {first, each, value(run, first, each, last)});
    }
  }
  if (command == "claim") {
    for (const auto& claim : client.claim({4, 600s, 1s, {}, false, evbuf::Runs(run, last)})) {
      reply.push_back(to_string(claim.run) + ":" + to_string(claim.token));
    }
  }
  if (command == "scan") {
    client.scan(run, first, last, [&](const evbuf::Fragment& each) {
      reply.push_back(to_string(each.event) + ":" + describe(run, each));
    });
  }
  return reply;
}

void operate(evbuf::Client& client) {
  std::string command, name;
  evbuf::Run run;
  for (evbuf::Event first, last; std::cin >> command >> run >> first >> last >> name;) {
    if (name == "-") name.clear();
    Words reply;
    const auto answer = attempt([&] { reply = obey(client, command, run, first, last, name); });
    reply.insert(reply.begin(), answer);
    log(reply);
  }
}

}  // namespace

int main(int, char** arguments) {
  evbuf::Options options = evbuf::Options::from_environment();
  options.timeout = 120s;
  evbuf::Client client(options);
  const std::string role = arguments[1];
  if (role == "readout") readout(client);
  if (role == "loop") loop(client, arguments[2], std::stoi(arguments[3]));
  if (role == "batches") batches(client, arguments[2], std::stoi(arguments[3]));
  if (role == "operator") operate(client);
}
