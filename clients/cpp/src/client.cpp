#include <array>
#include <charconv>
#include <cstdlib>
#include <evbuf/client.hpp>
#include <filesystem>

#include "claims.hpp"

namespace evbuf {
namespace {

// In a map, names and values alternate.
const Item* find(const Item& map, std::string_view name) {
  for (std::size_t i = 0; i < map.elements; i += 2) {
    if (text_of(at(map, i)) == name) return &at(map, i + 1);
  }
  return nullptr;
}

const Item& field(const Item& map, std::string_view name) {
  const Item* value = find(map, name);
  if (!value) malformed();
  return *value;
}

template <typename Number>
std::optional<Number> parse(std::string_view text) {
  Number number{};
  auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

Event event_of(const Item& reply) {
  std::optional<Event> event = parse<Event>(text_of(reply));
  if (!event) malformed();
  return *event;
}

Subdetector subdetector_of(const Item& reply) { return static_cast<Subdetector>(reply.integer); }

std::vector<Subdetector> subdetectors_of(const Item& array) {
  std::vector<Subdetector> subdetectors;
  for (std::size_t i = 0; i < array.elements; i++) {
    subdetectors.push_back(subdetector_of(at(array, i)));
  }
  return subdetectors;
}

Fragments fragments_of(const Item& map, Event event, const Reply& storage) {
  std::vector<Fragment> fragments;
  for (std::size_t i = 0; i < map.elements; i += 2) {
    fragments.push_back({event, subdetector_of(at(map, i)), text_of(at(map, i + 1))});
  }
  return {std::move(fragments), storage};
}

std::string type_in(const Item& map) {
  const Item* type = find(map, "type");
  return type ? std::string(text_of(*type)) : "";
}

std::string with_commas(const std::vector<std::string>& names) {
  std::string list;
  for (const std::string& name : names) list += "," + name;
  return list.substr(list.empty() ? 0 : 1);
}

Claim claim_of(const Item& map, const Reply& storage) {
  Claim claim;
  claim.run = static_cast<Run>(field(map, "run").integer);
  claim.event = event_of(field(map, "event"));
  claim.token = id_of(field(map, "token"));
  claim.attempt = static_cast<unsigned>(field(map, "attempt").integer);
  if (auto reason = text_of(field(map, "incomplete")); reason != "NO") claim.incomplete = reason;
  claim.missing = subdetectors_of(field(map, "missing"));
  claim.left_out = subdetectors_of(field(map, "left-out"));
  claim.quarantined = field(map, "quarantined").integer != 0;
  claim.stream = text_of(field(map, "stream"));
  claim.fragments = fragments_of(field(map, "fragments"), claim.event, storage);
  const Item& failed = field(map, "failed-workers");
  for (std::size_t i = 0; i < failed.elements; i++) {
    claim.failed_workers.push_back(id_of(at(failed, i)));
  }
  if (const Item* freed = find(map, "freed")) claim.freed = subdetectors_of(*freed);
  if (const Item* result = find(map, "result")) claim.result = text_of(*result);
  claim.type = type_in(map);
  return claim;
}

std::vector<HeldEvent> held_events_of(const Item& array) {
  using std::chrono::milliseconds;
  std::vector<HeldEvent> events;
  for (std::size_t i = 0; i < array.elements; i++) {
    const Item& map = at(array, i);
    events.push_back({event_of(field(map, "event")), milliseconds(field(map, "age-ms").integer),
                      subdetectors_of(field(map, "missing")), std::nullopt});
    if (const Item* worker = find(map, "worker")) {
      events.back().holder = Holder{id_of(*worker), field(map, "archiver").integer != 0,
                                    static_cast<unsigned>(field(map, "attempt").integer),
                                    static_cast<unsigned>(field(map, "renewals").integer),
                                    milliseconds(field(map, "lease-left-ms").integer)};
    }
  }
  return events;
}

std::string word_for(const Selection& subdetectors) {
  if (!subdetectors) return "ALL";
  std::string list;
  for (Subdetector each : *subdetectors) list += (list.empty() ? "" : ",") + std::to_string(each);
  return list.empty() ? "NONE" : list;
}

std::vector<Claim> claim_on(Link& link, const ClaimOptions& options,
                            std::optional<Event> event = std::nullopt) {
  const std::vector<std::string> words = words_for(options, link.worker());
  Command command("EV.CLAIM", "COUNT", options.count, "WAIT", options.wait.count());
  for (const std::string& word : words) command.add(word);
  if (event) command.add("EVENT", *event);
  const Reply reply = link.call(command, options.wait);
  return claims_of(*reply, reply);
}

void require(const std::vector<Outcome>& outcomes) {
  if (!outcomes.front().ok()) throw Refused(outcomes.front());
}

const Command& with_settings(Command& command, const RunChange& given) {
  if (given.incomplete_after) command.add("INCOMPLETE-AFTER", given.incomplete_after->count());
  if (given.quarantine_after) command.add("QUARANTINE-AFTER", *given.quarantine_after);
  if (given.max_fill_percent) command.add("MAX-FILL", *given.max_fill_percent);
  if (given.max_stopped_percent) command.add("MAX-STOPPED", *given.max_stopped_percent);
  return command;
}

const Command& with_ending(Command& command, const Ending& ending) {
  if (ending.last_event) command.add("LAST-EVENT", *ending.last_event);
  command.add("WAIT", ending.wait.count());
  return command;
}

}  // namespace

Options Options::from_environment() {
  Options options;
  if (const char* value = std::getenv("EVBUF_GATEWAY"); value && is_path(value)) {
    options.host = value;
  } else if (value) {
    std::string address = value;
    std::size_t colon = address.rfind(':');
    auto port = parse<std::uint16_t>(address.substr(colon + 1));
    if (colon == std::string::npos || colon == 0 || !port) {
      throw std::invalid_argument("EVBUF_GATEWAY must be HOST:PORT or /PATH, not '" + address +
                                  "'");
    }
    options.host = address[0] == '[' ? address.substr(1, colon - 2) : address.substr(0, colon);
    options.port = *port;
  }
  if (const char* file = std::getenv("EVBUF_PASSWORD_FILE")) {
    options.password = password_in(file);
    if (options.password.empty()) {
      throw std::invalid_argument(std::string("can't read a password from ") + file);
    }
    options.password_file = {std::filesystem::absolute(file), options.password};
  }
  if (const char* file = std::getenv("EVBUF_CA_FILE")) options.ca_file = file;
  if (const char* given = std::getenv("EVBUF_NAME")) options.name = given;
  return options;
}

Client::Client(Options options) : link_(std::make_unique<Link>(std::move(options))) {}
Client::Client(Client&&) = default;
Client& Client::operator=(Client&&) = default;
Client::~Client() {
  // Another of the parent's threads may have been changing the link at the fork.
  if (link_ && link_->inherited()) static_cast<void>(link_.release());
}

void Client::prepare(Run run) { link_->call(Command("EV.PREPARE", run)); }

Writer Client::writer(Run run, WriterOptions options) const {
  return Writer(link_->options(), run, std::move(options));
}

void Client::put(Run run, const Fragment& fragment, std::string_view type) {
  require(put_many(run, {fragment}, type));
}

std::vector<Outcome> Client::put_many(Run run, const std::vector<Fragment>& fragments,
                                      std::string_view type) {
  return outcomes_of(*link_->call_many(put_command(run, fragments, type), 1).front(),
                     fragments.size());
}

void Client::send_batch(Run run, const std::vector<Fragment>& fragments, std::string_view type) {
  link_->send_batch({put_command(run, fragments, type)}, fragments.size());
}

std::vector<Outcome> Client::receive_outcomes() { return link_->receive_outcomes(); }

std::size_t Client::batches_in_flight() const { return link_->batches_in_flight(); }

BusyWatch Client::watch_busy(std::optional<Run> run) const { return {link_->options(), run}; }

BusySignal Client::busy(std::optional<Run> run) { return wait_for_busy(true, {}, run); }

BusySignal Client::wait_for_busy(bool wanted, std::chrono::milliseconds wait,
                                 std::optional<Run> run) {
  const std::string_view change = wanted ? "RISES" : "FALLS";
  Command command("EV.BUSY");
  if (run) command.add("RUN", *run);
  command.add(change, wait.count());
  Reply reply = link_->call(command, wait);
  BusySignal signal{field(*reply, "busy").integer != 0, std::nullopt,
                    static_cast<double>(field(*reply, "fill").integer) / 1000};
  if (signal.busy) signal.cause = text_of(field(*reply, "cause"));
  return signal;
}

double Client::fill() {
  return static_cast<double>(link_->call(Command("EV.FILL"))->integer) / 1000;
}

std::optional<std::string> Client::get(Run run, Event event, Subdetector subdetector) {
  Reply reply = link_->call(Command("EV.GET", run, event, subdetector));
  if (reply->kind == Item::Kind::nil) return std::nullopt;
  return std::string(text_of(*reply));
}

void Client::scan(Run run, Event first, Event last,
                  const std::function<void(const Fragment&)>& visit,
                  const Selection& subdetectors) {
  const std::string with = word_for(subdetectors);
  for (Subdetector from = 0;;) {
    Reply reply = link_->call(Command("EV.SCAN", run, first, last, "FROM", from, "WITH", with));
    const Item& resume = at(*reply, 0);
    const Item& page = at(*reply, 1);
    for (std::size_t i = 0; i < page.elements; i++) {
      const Item& row = at(page, i);
      visit({event_of(at(row, 0)), subdetector_of(at(row, 1)), text_of(at(row, 2))});
    }
    if (resume.elements == 0) return;
    first = event_of(at(resume, 0));
    from = subdetector_of(at(resume, 1));
  }
}

Worker Client::work(Handler handler, WorkerOptions options) const {
  if (!handler) throw std::invalid_argument("a worker needs a handler");
  return Worker(link_->options(), worker(), std::move(handler), std::move(options));
}

Source Client::source(WorkerOptions options) const {
  return Source(Worker(link_->options(), worker(), nullptr, std::move(options)));
}

std::vector<Claim> Client::claim(const ClaimOptions& options) { return claim_on(*link_, options); }

std::optional<Claim> Client::claim_event(Run run, Event event, ClaimOptions options) {
  options.runs = run;
  options.wait = {};
  std::vector<Claim> claims = claim_on(*link_, options, event);
  if (claims.empty()) return std::nullopt;
  return std::move(claims.front());
}

std::vector<Sample> Client::sample(Run run, unsigned count, const Selection& subdetectors,
                                   const std::vector<std::string>& types) {
  const std::string with = word_for(subdetectors);
  Command command("EV.SAMPLE", run, "COUNT", count, "WITH", with);
  if (!types.empty()) command.add("TYPE", with_commas(types));
  Reply reply = link_->call(command);
  std::vector<Sample> samples;
  for (std::size_t i = 0; i < reply->elements; i++) {
    const Item& map = at(*reply, i);
    Event event = event_of(field(map, "event"));
    samples.push_back({event, fragments_of(field(map, "fragments"), event, reply),
                       field(map, "truncated").integer != 0, type_in(map)});
  }
  return samples;
}

std::vector<std::string> words_for(const ClaimOptions& options, std::int64_t worker) {
  std::vector<std::string> words{"LEASE",  std::to_string(options.lease.count()),
                                 "WITH",   word_for(options.subdetectors),
                                 "WORKER", std::to_string(worker)};
  if (options.kept) words.emplace_back("KEPT");
  if (!options.stage.empty()) words.insert(words.end(), {"STAGE", options.stage});
  if (!options.types.empty()) words.insert(words.end(), {"TYPE", with_commas(options.types)});
  if (options.runs) {
    words.emplace_back("RUN");
    words.push_back(std::to_string(options.runs->first) + "-" + std::to_string(options.runs->last));
  }
  return words;
}

std::vector<Claim> claims_of(const Item& array, const Reply& storage) {
  std::vector<Claim> claims;
  for (std::size_t i = 0; i < array.elements; i++) {
    claims.push_back(claim_of(at(array, i), storage));
  }
  return claims;
}

std::int64_t Client::worker() const { return link_->worker(); }

Fragments Client::read(const Claim& claim, const Selection& subdetectors) {
  const std::string with = word_for(subdetectors);
  Reply reply = link_->call_concurrently(
      Command("EV.READ", claim.run, claim.event, claim.token, "WITH", with));
  return fragments_of(*reply, claim.event, reply);
}

void Client::renew(const Claim& claim) { require(act({{Action::Kind::renew, claim}})); }

void Client::release(const Claim& claim) { require(act({{Action::Kind::release, claim}})); }

void Client::give_back(const Claim& claim) { require(act({{Action::Kind::give_back, claim}})); }

void Client::remove(const Claim& claim) { require(act({{Action::Kind::remove, claim}})); }

void Client::keep(const Claim& claim, const std::string& stream) {
  require(act({{Action::Kind::keep, claim, stream}}));
}

void Client::pass_on(const Claim& claim, std::string stage, std::string result) {
  require(act({Action::pass_on(claim, std::move(stage), std::move(result))}));
}

void Client::keep_with(const Claim& claim, Decision decision) {
  require(act({Action(claim, std::move(decision))}));
}

std::vector<Outcome> Client::act(const std::vector<Action>& actions) {
  std::string commands;
  for (const Action& each : actions) {
    Command command;
    add_action(command, each);
    commands += command.encoded();
  }
  std::vector<Outcome> outcomes;
  for (const Reply& reply : link_->call_many(commands, actions.size())) {
    outcomes.push_back(outcome_of(*reply));
  }
  return outcomes;
}

void add_action(Command& command, const Action& action) {
  static constexpr std::array verbs{"EV.RENEW", "EV.RELEASE",  "EV.DELETE",
                                    "EV.KEEP",  "EV.GIVEBACK", "EV.PASS"};
  command.add(verbs.at(static_cast<size_t>(action.kind)), action.run, action.event, action.token);
  if (action.kind == Action::Kind::keep || action.kind == Action::Kind::pass)
    command.add(action.stream);
  if (!action.result.empty()) command.add(action.result);
}

void Client::open_run(Run run, unsigned subdetectors, std::chrono::milliseconds incomplete_after) {
  link_->order(Command("EV.ORDER", "EV.OPEN", run, subdetectors, "INCOMPLETE-AFTER",
                       incomplete_after.count()));
}

void Client::open_run_with(Run run, unsigned subdetectors, const RunSettings& settings) {
  Command command("EV.ORDER", "EV.OPEN", run, subdetectors);
  if (settings.event_spacing) command.add("EVENT-SPACING", *settings.event_spacing);
  if (settings.block_size) command.add("BLOCK-SIZE", *settings.block_size);
  for (const std::string& stream : settings.partial_streams) command.add("STREAM", stream);
  if (settings.head_start) command.add("HEAD-START", settings.head_start->count());
  for (const std::string& type : settings.types) command.add("TYPE", type);
  if (!settings.stages.empty()) command.add("STAGES", with_commas(settings.stages));
  for (const std::string& name : settings.held) command.add("HELD", name);
  if (settings.claim_after) command.add("CLAIM-AFTER", settings.claim_after->count());
  if (settings.full_after) command.add("FULL-AFTER", settings.full_after->count());
  for (const std::string& name : settings.names) command.add("NAME", name);
  for (const auto& [key, value] : settings.labels) {
    if (key.find('=') != std::string::npos) {
      throw Refused({Answer::invalid, "a label's key has no '=': " + key});
    }
    command.add("LABEL", key + "=" + value);
  }
  link_->order(with_settings(command, settings));
}

void Client::change_run(Run run, const RunChange& change) {
  Command command("EV.ORDER", "EV.CHANGE", run);
  link_->order(with_settings(command, change));
}

void Client::close_run(Run run) { link_->order(Command("EV.ORDER", "EV.CLOSE", run)); }

void Client::end_run(Run run, const Ending& ending) {
  Command command("EV.ORDER", "EV.CLOSE", run);
  link_->order(with_ending(command, ending));
}

void Client::end_block(Run run, std::uint64_t block, const Ending& ending) {
  Command command("EV.ORDER", "EV.CLOSEBLOCK", run, block);
  link_->order(with_ending(command, ending));
}

void Client::hold_run(Run run, const std::string& stage) {
  link_->order(Command("EV.ORDER", "EV.HOLD", run, stage));
}

void Client::resume_run(Run run, const std::string& stage) {
  link_->order(Command("EV.ORDER", "EV.RESUME", run, stage));
}

void Client::keep_span(Run run, Event first, Event last, const std::string& stream) {
  link_->order(Command("EV.ORDER", "EV.KEEPSPAN", run, first, last, stream));
}

void Client::close_block(Run run, std::uint64_t block) {
  link_->order(Command("EV.ORDER", "EV.CLOSEBLOCK", run, block));
}

BlockLedger Client::block_ledger(Run run, std::uint64_t block) {
  Reply reply = link_->call(Command("EV.BLOCK", run, block));
  auto count = [&](std::string_view name) { return field(*reply, name).integer; };
  auto events = [&](std::string_view name) {
    const Item* listed = find(*reply, name);
    return listed ? std::optional(std::string(text_of(*listed))) : std::nullopt;
  };
  std::map<std::string, std::int64_t> streams;
  const Item& pairs = field(*reply, "streams");
  for (std::size_t i = 0; i < pairs.elements; i += 2) {
    streams.emplace(text_of(at(pairs, i)), at(pairs, i + 1).integer);
  }
  return {std::string(text_of(field(*reply, "state"))),
          count("begun"),
          count("unfiltered"),
          count("kept"),
          count("deleted"),
          count("archived"),
          count("discarded"),
          count("missing"),
          count("incomplete"),
          events("missing-events"),
          events("incomplete-events"),
          count("salvaged") != 0,
          std::move(streams)};
}

bool Client::has_ended(Run run, bool kept) {
  Command command("EV.ENDED", run);
  if (kept) command.add("KEPT");
  return link_->call(command)->integer != 0;
}

std::int64_t Client::discard_run(Run run) {
  return link_->order(Command("EV.ORDER", "EV.DISCARD", run, "CONFIRM"))->integer;
}

RunSummary Client::summary(Run run) {
  using Time = std::chrono::system_clock::time_point;
  Reply reply = link_->call(Command("EV.SUMMARY", run));
  auto count = [&](std::string_view name) { return field(*reply, name).integer; };
  auto span = [&](std::string_view name) { return std::chrono::milliseconds(count(name)); };
  auto time = [&](std::string_view name) {
    return count(name) == 0 ? std::nullopt : std::optional(Time(span(name)));
  };
  std::vector<RunSummary::UnclosedWriter> writers;
  const Item& listed = field(*reply, "unclosed-writers");
  for (std::size_t i = 0; i < listed.elements; i++) {
    const Item& event = field(at(listed, i), "after-event");
    writers.push_back(
        {std::string(text_of(field(at(listed, i), "name"))),
         event.kind == Item::Kind::nil ? std::nullopt : std::optional(event_of(event))});
  }
  return {time("started-ms"),
          time("stopped-ms"),
          span("busy-full-ms"),
          span("busy-overloaded-ms"),
          count("refused-full"),
          count("refused-overloaded"),
          count("refused-no-majority"),
          count("refused-closed"),
          count("in-doubt"),
          span("busy-stopped-ms"),
          count("event-spacing"),
          count("unclosed"),
          writers};
}

std::map<Run, std::string> Client::runs() {
  std::map<Run, std::string> states;
  for (Run from = 0;;) {
    const Reply page = link_->call(Command("EV.RUNS", "FROM", from));
    for (std::size_t i = 0; i < page->elements; i++) {
      from = static_cast<Run>(at(at(*page, i), 0).integer);
      states.emplace(from, text_of(at(at(*page, i), 1)));
    }
    if (page->elements == 0 || ++from == 0) return states;
  }
}

RunInfo Client::run_info(Run run) {
  const Reply reply = link_->call(Command("EV.RUN", run));
  auto count = [&](std::string_view name) { return field(*reply, name).integer; };
  auto small = [&](std::string_view name) { return static_cast<unsigned>(count(name)); };
  auto span = [&](std::string_view name) { return std::chrono::milliseconds(count(name)); };
  auto texts = [&](std::string_view name) {
    std::vector<std::string> all;
    const Item& array = field(*reply, name);
    for (std::size_t i = 0; i < array.elements; i++) all.emplace_back(text_of(at(array, i)));
    return all;
  };
  RunSettings settings;
  settings.incomplete_after = span("incomplete-after-ms");
  settings.quarantine_after = small("quarantine-after");
  settings.max_stopped_percent = small("max-stopped-percent");
  settings.max_fill_percent = small("max-fill-percent");
  settings.event_spacing = count("event-spacing");
  settings.full_after = span("full-after-ms");
  settings.stages = texts("stages");
  settings.held = texts("held");
  settings.claim_after = span("claim-after-ms");
  settings.head_start = span("head-start-ms");
  settings.block_size = count("block-size");
  settings.partial_streams = texts("streams");
  settings.types = texts("types");
  settings.names = texts("names");
  const std::vector<std::string> pairs = texts("labels");
  for (std::size_t i = 0; i + 1 < pairs.size(); i += 2) settings.labels[pairs[i]] = pairs[i + 1];
  return {std::string(text_of(field(*reply, "state"))),
          std::string(text_of(field(*reply, "identity"))), small("subdetectors"),
          std::move(settings), texts("endings")};
}

Status Client::status() {
  const Reply reply = link_->call(Command("EV.STATUS"));
  auto text = [&](std::string_view name) { return std::string(text_of(field(*reply, name))); };
  return {text("state"), text("sentence"), text("json")};
}

Ledger Client::ledger(Run run, Event first, Event last) {
  Reply reply = link_->call(Command("EV.LEDGER", run, first, last));
  auto count = [&](std::string_view name) { return field(*reply, name).integer; };
  const Item& through = field(*reply, "finished-through");
  return {count("begun"),
          count("filling"),
          count("ready"),
          count("claimed"),
          count("kept"),
          count("quarantined"),
          count("finished"),
          count("uncertain"),
          through.kind == Item::Kind::nil ? std::nullopt : std::optional(event_of(through))};
}

std::map<std::string, TypeLedger> Client::type_ledgers(Run run) {
  Reply reply = link_->call(Command("EV.LEDGER", run));
  std::map<std::string, TypeLedger> ledgers;
  const Item* pairs = find(*reply, "types");
  for (std::size_t i = 0; pairs && i < pairs->elements; i += 2) {
    auto count = [&](std::string_view name) { return field(at(*pairs, i + 1), name).integer; };
    ledgers.emplace(text_of(at(*pairs, i)),
                    TypeLedger{count("begun"), count("filling"), count("ready"), count("claimed"),
                               count("kept"), count("finished")});
  }
  return ledgers;
}

std::vector<HeldEvent> Client::oldest_filling(Run run, unsigned count) {
  return held_events_of(*link_->call(Command("EV.OLDEST", run, "FILLING", count)));
}

std::vector<HeldEvent> Client::oldest_claimed(Run run, unsigned count) {
  return held_events_of(*link_->call(Command("EV.OLDEST", run, "CLAIMED", count)));
}

bool Client::take_back(Run run, Event event) {
  return link_->order(Command("EV.ORDER", "EV.TAKEBACK", run, event))->integer != 0;
}

}  // namespace evbuf
