// Needs an operator's gateway, named as for Options::from_environment, to an empty cluster. The
// tests of the gateway module start one, and build this with pkg-config's flags.
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <evbuf/client.hpp>
#include <filesystem>
#include <future>
#include <iostream>
#include <limits>

#include "check.hpp"

namespace {

using namespace std::string_view_literals;
using evbuf::Answer;

constexpr evbuf::Event kLastEvent = std::numeric_limits<evbuf::Event>::max();
constexpr auto kBinary = "\0\xff\r\n$-1\r\n%s"sv;

void the_last_event_is_kept_in_a_stream_byte_for_byte(evbuf::Client& client, evbuf::Run run) {
  client.put(run, {kLastEvent, 0, kBinary});
  client.put(run, {kLastEvent, 1, {}});
  CHECK(client.get(run, kLastEvent, 1) == "");
  evbuf::ClaimOptions options;
  options.subdetectors = std::vector<evbuf::Subdetector>{1};
  evbuf::Claim claim = client.claim(options).at(0);
  CHECK(claim.event == kLastEvent && !claim.incomplete && claim.fragments.size() == 1);
  CHECK(client.read(claim)[0].bytes == kBinary);
  client.renew(claim);
  client.keep(claim, "muons");

  options = {};
  options.kept = true;
  evbuf::Claim kept = client.claim(options).at(0);
  CHECK(kept.stream == "muons" && kept.fragments[0].bytes == kBinary);
  client.remove(kept);
  CHECK(!client.get(run, kLastEvent, 0));
}

void events_are_put_claimed_and_counted_by_trigger_type(evbuf::Client& client, evbuf::Run plain) {
  const evbuf::Run run = plain + 9000;
  evbuf::RunSettings settings;
  settings.types = {"physics=0-1", "calib=1"};
  client.open_run_with(run, 2, settings);
  CHECK(client.put_many(run, {{1, 0, "hits"}, {1, 1, "hits"}}, "physics").at(1).ok());
  evbuf::Writer writer = client.writer(run);
  writer.put({kLastEvent, 1, kBinary}, "calib");
  thrown_by<std::invalid_argument>([&] { writer.put({2, 1, ""}, std::string(33, 'x')); });
  writer.close();
  CHECK(client.put_many(run, {{1, 1, "hits"}}, "calib").at(0).answer == Answer::wrong_type);

  CHECK(client.sample(run, 4, {}, {"physics"}).at(0).type == "physics");
  CHECK(client.type_ledgers(run).at("calib").ready == 1);
  std::promise<evbuf::Claim> seen;
  evbuf::WorkerOptions calib;
  calib.types = {"calib"};
  auto loop = client.work(
      [&](const evbuf::Claim& claim) {
        seen.set_value(claim);
        return evbuf::Action(evbuf::Action::Kind::remove, claim);
      },
      calib);
  const evbuf::Claim claim = seen.get_future().get();
  CHECK(claim.type == "calib" && claim.fragments[0].bytes == kBinary);
  evbuf::ClaimOptions physics;
  physics.types = {"physics", "cosmic"};
  client.remove(client.claim(physics).at(0));
}

void a_loop_passes_to_a_held_stage_and_a_span_is_kept(evbuf::Client& client, evbuf::Run plain) {
  const evbuf::Run run = plain + 7000;
  evbuf::RunSettings settings;
  settings.stages = {"hlt1", "hlt2", "calibration"};  // Together too long for a string's own room.
  client.open_run_with(run + 500, 1, settings);
  client.close_run(run + 500);
  settings.stages = {"first", "second"};
  settings.held = {"second"};
  settings.claim_after = std::chrono::milliseconds(50);
  client.open_run_with(run, 1, settings);
  client.put(run, {7, 0, kBinary});
  evbuf::WorkerOptions first;
  first.stage = "first";
  auto loop = client.work(
      [](const evbuf::Claim& claim) { return evbuf::Action::pass_on(claim, "", "tracks"); }, first);
  evbuf::ClaimOptions options;
  options.stage = "second";
  options.wait = std::chrono::milliseconds(500);
  CHECK(client.claim(options).empty());
  client.resume_run(run);
  options.wait = std::chrono::minutes(1);
  const evbuf::Claim second = client.claim(options).at(0);
  CHECK(second.result == "tracks" && second.fragments[0].bytes == kBinary);
  CHECK(refusal_of([&] { client.pass_on(second); }) == Answer::invalid);
  CHECK(refusal_of([&] { client.hold_run(run, "third"); }) == Answer::invalid);
  client.keep_span(run, 0, kLastEvent, "supernova");
  client.remove(second);
  options.stage.clear();
  options.kept = true;
  const evbuf::Claim kept = client.claim(options).at(0);
  CHECK(kept.stream == "supernova");
  client.remove(kept);
}

void a_chosen_event_is_taken_back_and_kept_with_a_result(evbuf::Client& client, evbuf::Run run) {
  client.put(run, {1, 0, "half"});
  client.put(run, {2, 0, kBinary});
  client.put(run, {2, 1, {}});
  CHECK(client.sample(run, 5).size() == 1 &&
        client.sample(run).at(0).fragments[0].bytes == kBinary);
  CHECK(client.oldest_filling(run).at(0).missing == std::vector<evbuf::Subdetector>{1});
  CHECK(!client.claim_event(run, 1) && client.claim_event(run, 2));
  CHECK(client.oldest_claimed(run).at(0).holder.value().worker == client.worker());
  CHECK(client.take_back(run, 2) && !client.take_back(run, 2));

  evbuf::ClaimOptions options;
  options.wait = {};
  options.runs = {run + 1, run + 9};
  CHECK(client.claim(options).empty());
  options.runs = run;
  const std::vector<std::string> streams{"HLT.Mu20", "express"};
  client.keep_with(client.claim(options).at(0), {streams, std::string(kBinary)});
  options.kept = true;
  evbuf::Claim kept = client.claim(options).at(0);
  CHECK(kept.streams() == streams && kept.result == kBinary);
  client.remove(kept);
  evbuf::Ledger ledger = client.ledger(run, 1, 9);
  CHECK(ledger.begun == 2 && ledger.filling == 1 && ledger.finished == 1 &&
        !ledger.finished_through);
  client.close_run(run);
  client.remove(client.claim().at(0));
  CHECK(client.ledger(run).finished_through == 2u);
}

void each_fragment_of_a_batch_has_its_own_answer(evbuf::Client& client, evbuf::Run run) {
  client.put(run, {1, 0, "first"});
  client.send_batch(run, {{1, 0, "first"}, {2, 7, ""}, {1, 0, "other"}});
  client.send_batch(run, std::vector<evbuf::Fragment>(5000, {3, 0, ""}));
  CHECK(client.batches_in_flight() == 2);
  std::vector<evbuf::Outcome> mixed = client.receive_outcomes();
  CHECK(mixed.at(0).answer == Answer::saved && mixed.at(1).answer == Answer::invalid);
  CHECK(mixed.at(2).answer == Answer::conflict);
  CHECK(client.receive_outcomes().at(4999).answer == Answer::invalid);
  CHECK(client.put_many(run, {}).empty());
  CHECK(client.fill() < 1);
  CHECK(!client.wait_for_busy(false, std::chrono::seconds(30)).cause);
  CHECK(client.watch_busy().wait_until_clear(std::chrono::seconds(30)));
  CHECK(client.summary(run).started && !client.summary(run).stopped);

  client.close_run(run);
  evbuf::Claim claim = client.claim().at(0);
  CHECK(claim.incomplete == "RUN_CLOSED" && claim.missing == std::vector<evbuf::Subdetector>{1});
  client.release(claim);
  client.give_back(client.claim().at(0));
  evbuf::Claim again = client.claim().at(0);
  CHECK(again.failed_workers == std::vector{client.worker()});
  CHECK(refusal_of([&] { client.remove(claim); }) == Answer::stale_token);
  client.remove(again);
}

void a_block_is_closed_and_its_run_ends(evbuf::Client& client, evbuf::Run run) {
  const evbuf::Run other = run + 100;
  evbuf::RunSettings settings;
  settings.block_size = 10;
  client.open_run_with(other, 2, settings);
  client.put(other, {13, 0, "half"});
  client.close_block(other, 1);
  evbuf::BlockLedger ledger = client.block_ledger(other, 1);
  CHECK(ledger.state == "closed" && ledger.begun == 1 && ledger.missing == 9);
  CHECK(ledger.missing_events == "10-12,14-19" && ledger.incomplete_events == "13");
  client.close_run(other);
  CHECK(!client.has_ended(other));
  client.discard_run(other);
  // Until the node that is asked has heard of the close.
  while (!client.has_ended(other, true)) std::this_thread::yield();
  CHECK(client.block_ledger(other, 1).state == "final");
}

void a_block_and_then_its_run_end_at_an_event(evbuf::Client& client, evbuf::Run run) {
  const evbuf::Run other = run + 300;
  evbuf::RunSettings settings;
  settings.block_size = 10;
  client.open_run_with(other, 2, settings);
  client.end_block(other, 1, {13, std::chrono::minutes(10)});
  client.end_run(other, {25, std::chrono::minutes(10)});
  const auto outcomes =
      client.put_many(other, {{13, 0, ""}, {14, 0, ""}, {25, 0, ""}, {26, 0, ""}});
  CHECK(outcomes[0].ok() && outcomes[1].answer == evbuf::Answer::event_closed);
  CHECK(outcomes[2].ok() && outcomes[3].answer == evbuf::Answer::run_closed);
  client.close_run(other);
  client.discard_run(other);
}

void run_control_sees_runs_with_their_names_and_the_status(evbuf::Client& client, evbuf::Run run) {
  const evbuf::Run other = run + 300;
  evbuf::RunSettings settings;
  settings.names = {"ecal", "µ, end cap"};
  settings.labels = {{"key", "007"}, {"cut", "a=b"}};
  settings.types = {"all=0-1"};
  client.open_run_with(other, 2, settings);
  const evbuf::RunInfo info = client.run_info(other);
  CHECK(info.settings.names == settings.names && info.settings.labels == settings.labels);
  CHECK(info.state == "OPEN" && info.subdetectors == 2 && info.settings.types == settings.types);
  client.open_run_with(other, 2, info.settings);
  CHECK(client.status().json.find("\"key\":\"007\"") != std::string::npos);
  client.close_run(other);
  CHECK(client.runs().at(other) == "CLOSED" && client.runs().at(run) == "OPEN");
}

void a_keep_frees_what_its_stream_does_not_need(evbuf::Client& client, evbuf::Run run) {
  const evbuf::Run other = run + 300;
  evbuf::RunSettings settings;
  settings.partial_streams = {"calib=1"};
  client.open_run_with(other, 2, settings);
  client.put(other, {1, 0, "freed"});
  client.put(other, {1, 1, "needed"});
  client.keep(client.claim().at(0), "calib");
  evbuf::ClaimOptions kept;
  kept.kept = true;
  const evbuf::Claim claim = client.claim(kept).at(0);
  CHECK(claim.freed == std::vector<evbuf::Subdetector>{0} && claim.fragments.size() == 1);
  client.remove(claim);
}

void a_run_is_opened_changed_and_discarded(evbuf::Client& client, evbuf::Run run) {
  const evbuf::Run other = run + 100;
  evbuf::RunSettings settings;
  settings.event_spacing = 5'000'000'000;
  settings.max_stopped_percent = 25;
  settings.max_fill_percent = 30;
  settings.head_start = std::chrono::seconds(1);
  CHECK(refusal_of([&] { client.busy(other); }) == Answer::invalid);
  client.open_run_with(other, 2, settings);
  CHECK(client.watch_busy(other).wait_until_clear(std::chrono::minutes(1)));
  evbuf::RunSettings unshared = settings, unhurried = settings;
  unshared.max_fill_percent.reset();
  unhurried.head_start.reset();
  CHECK(refusal_of([&] { client.open_run_with(other, 2, unshared); }) == Answer::invalid);
  CHECK(refusal_of([&] { client.open_run_with(other, 2, unhurried); }) == Answer::invalid);
  settings.full_after = std::chrono::seconds(30);
  CHECK(refusal_of([&] { client.open_run_with(other, 2, settings); }) == Answer::invalid);
  settings.full_after = std::chrono::seconds(0);
  client.open_run_with(other, 2, settings);
  settings.event_spacing = 1;
  CHECK(refusal_of([&] { client.open_run_with(other, 2, settings); }) == Answer::invalid);
  client.put(other, {1, 0, "half"});
  evbuf::RunChange change;
  change.incomplete_after = std::chrono::milliseconds(1);
  client.change_run(other, change);
  evbuf::Claim claim = client.claim().at(0);
  CHECK(claim.run == other && claim.incomplete == "TIMED_OUT");
  CHECK(refusal_of([&] { client.discard_run(other); }) == Answer::invalid);
  client.close_run(other);
  CHECK(client.discard_run(other) == 1);
  CHECK(refusal_of([&] { client.remove(claim); }) == Answer::stale_token);
  CHECK(refusal_of([&] { client.change_run(other, change); }) == Answer::run_closed);
}

void a_scan_goes_on_across_pages(evbuf::Client& client, evbuf::Run run) {
  const std::string megabyte(1 << 20, 'x');
  const std::vector<evbuf::Event> events{0, 1, 70, 71, 500, kLastEvent};
  for (evbuf::Event event : events) client.put(run, {event, 0, megabyte});
  std::vector<evbuf::Event> seen;
  client.scan(run, 0, kLastEvent, [&](const evbuf::Fragment& fragment) {
    CHECK(fragment.bytes == megabyte);
    seen.push_back(fragment.event);
  });
  CHECK(seen == events);
}

void threads_get_their_own_answers(evbuf::Client& client, evbuf::Run run) {
  client.put(run, {0, 0, "first"});
  std::vector<std::future<void>> threads;
  for (evbuf::Event event : {0, 1, 0, 1}) {
    threads.push_back(std::async(std::launch::async, [&client, run, event] {
      for (int i = 0; i < 50; i++) {
        Answer answer = client.put_many(run, {{event, 0, "second"}}).at(0).answer;
        CHECK(answer == (event == 0 ? Answer::conflict : Answer::saved));
      }
    }));
  }
  for (auto& thread : threads) thread.get();

  client.send_batch(run, {{2, 0, ""}});
  auto other = std::async(std::launch::async, [&] { return client.receive_outcomes(); });
  thrown_by<std::logic_error>([&] { other.get(); });
  CHECK(client.receive_outcomes().at(0).ok());
}

void a_forked_child_is_refused_and_leaves_its_parent_connected(evbuf::Client& client,
                                                               evbuf::Run run) {
  client.send_batch(run, {{0, 0, ""}});
  pid_t child = fork();
  if (child == 0) {
    thrown_by<std::logic_error>([&] { (void)client.receive_outcomes(); });
    client = evbuf::Client(evbuf::Options::from_environment());
    client.put(run, {1, 0, "child"});
    _exit(0);
  }
  int status = 1;
  CHECK(waitpid(child, &status, 0) == child && status == 0);
  CHECK(client.receive_outcomes().at(0).ok());
  CHECK(client.get(run, 1, 0) == "child");
}

void both_ends_must_prove_themselves() {
  evbuf::Options options = evbuf::Options::from_environment();
  options.password = "wrong";
  CHECK(refusal_of([&] { evbuf::Client(options).fill(); }) == Answer::denied);
  evbuf::BusyWatch watch = evbuf::Client(options).watch_busy();
  CHECK(refusal_of([&] { watch.wait_until_clear(std::chrono::seconds(30)); }) == Answer::denied);
  CHECK(watch.busy());
  setenv("SSL_CERT_FILE", options.ca_file.c_str(), 1);  // The system's authorities don't count.
  options.ca_file = std::getenv("EVBUF_OTHER_CA_FILE");
  std::string why =
      thrown_by<evbuf::ConnectionError>([&] { evbuf::Client(options).fill(); }).what();
  CHECK(why.find("certificate verify failed") != std::string::npos);
  options.ca_file = "";
  thrown_by<std::invalid_argument>([&] { evbuf::Client{options}; });
}

void relative_files_outlast_a_change_of_folder() {
  evbuf::Options options = evbuf::Options::from_environment();
  const std::filesystem::path file = options.ca_file, before = std::filesystem::current_path();
  std::filesystem::current_path(file.parent_path());
  options.ca_file = file.filename();
  options.password = "replaced since";
  options.password_file = {std::filesystem::relative(options.password_file.path), options.password};
  evbuf::Client client(options);
  std::filesystem::current_path(before);
  CHECK(client.fill() <= 1);
}

// It is destroyed after the exit functions that were registered while the program ran.
struct DialsAtExit {
  bool armed = false;
  ~DialsAtExit() {
    if (armed)
      std::cout << (evbuf::Client(evbuf::Options::from_environment()).fill() <= 1 ? "passed\n"
                                                                                  : "");
  }
} a_globals_destructor_may_dial;

// Without TLS, this gateway hangs up on the first bytes. The default for SIGPIPE is to exit.
void a_lost_connection_is_an_exception() {
  evbuf::Options options = evbuf::Options::from_environment();
  options.password = options.ca_file = "";
  evbuf::Client client(options);
  const std::string megabyte(1 << 20, 'x');
  thrown_by<evbuf::ConnectionError>([&] {
    for (;;) client.send_batch(1, {{1, 0, megabyte}});
  });
  CHECK(client.batches_in_flight() == 0);
}

}  // namespace

int main() try {
  evbuf::Client client(evbuf::Options::from_environment());
  evbuf::Run run = 1000;
  for (auto test : {the_last_event_is_kept_in_a_stream_byte_for_byte,
                    events_are_put_claimed_and_counted_by_trigger_type,
                    a_loop_passes_to_a_held_stage_and_a_span_is_kept,
                    a_chosen_event_is_taken_back_and_kept_with_a_result,
                    each_fragment_of_a_batch_has_its_own_answer, a_scan_goes_on_across_pages,
                    a_block_is_closed_and_its_run_ends, a_run_is_opened_changed_and_discarded,
                    a_keep_frees_what_its_stream_does_not_need, threads_get_their_own_answers,
                    a_block_and_then_its_run_end_at_an_event,
                    run_control_sees_runs_with_their_names_and_the_status,
                    a_forked_child_is_refused_and_leaves_its_parent_connected}) {
    client.open_run(++run, 2);
    test(client, run);
  }
  both_ends_must_prove_themselves();
  relative_files_outlast_a_change_of_folder();
  a_lost_connection_is_an_exception();
  a_globals_destructor_may_dial.armed = true;  // It says whether all have passed.
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
