// Puts fragments into an evbuf cluster and claims its events, through `evbuf gateway`.
#pragma once

#include <deque>
#include <evbuf/busy_watch.hpp>
#include <evbuf/run_settings.hpp>
#include <evbuf/values.hpp>
#include <evbuf/worker.hpp>
#include <evbuf/writer.hpp>
#include <functional>

namespace evbuf {

struct Options {
  std::string host = "127.0.0.1";  // Or the path of a Unix socket, which starts with a slash.
  int port = 7480;
  std::string password;                       // Needs a ca_file, or a Unix socket.
  std::string ca_file;                        // Turns TLS on, except on a Unix socket.
  std::chrono::milliseconds timeout{30'000};  // Bounds each call, on top of a claim's wait.

  // Where the password came from. While it is still `as_read`, each new connection reads the file
  // again, as credentials may be replaced while a program runs.
  struct {
    std::string path;
    std::string as_read;
  } password_file{};

  // What the status calls this readout or worker. If empty, host:pid.
  std::string name{};

  // Reads EVBUF_GATEWAY, EVBUF_PASSWORD_FILE, EVBUF_CA_FILE and EVBUF_NAME, if set.
  static Options from_environment();
};

class Link;

// One connection to a gateway, and so one worker. Threads that share it take turns, except in
// `read`. It belongs to the process that first uses it, and throws std::logic_error in a forked
// child.
//
// A single call throws Refused unless it succeeds; a batch gives an Outcome for each item. Any call
// may throw ConnectionError, and the next one then reconnects.
class Client {
 public:
  explicit Client(Options options = {});
  Client(Client&&);
  Client& operator=(Client&&);
  ~Client();

  // Has the gateway connect to the run's nodes, so that the first burst doesn't wait.
  void prepare(Run run);

  // A readout's way to put, with this client's options and a connection of its own.
  [[nodiscard]] Writer writer(Run run, WriterOptions options = {}) const;

  // `type` is the event's trigger type, in a run that has types.
  void put(Run run, const Fragment& fragment, std::string_view type = {});

  // Saves up to 4,096 fragments, of one type and under 16 MiB in all.
  [[nodiscard]] std::vector<Outcome> put_many(Run run, const std::vector<Fragment>& fragments,
                                              std::string_view type = {});

  // As put_many, without waiting. Other calls must wait until no batch is in flight.
  void send_batch(Run run, const std::vector<Fragment>& fragments, std::string_view type = {});

  // Waits for the outcomes of the oldest batch in flight.
  [[nodiscard]] std::vector<Outcome> receive_outcomes();

  std::size_t batches_in_flight() const;

  // A trigger's way to follow the busy signal, with a connection of its own. A run's signal is also
  // up while that run has nearly used up its share of the buffer.
  [[nodiscard]] BusyWatch watch_busy(std::optional<Run> run = {}) const;

  // Whether the trigger should pause.
  BusySignal busy(std::optional<Run> run = {});

  // Returns once the signal is up, or down, as wanted, or else after the wait.
  BusySignal wait_for_busy(bool wanted, std::chrono::milliseconds wait,
                           std::optional<Run> run = {});

  // How full the fullest node is now. New events are refused at 1.
  double fill();

  std::optional<std::string> get(Run run, Event event, Subdetector subdetector);

  // Visits the fragments of a span of events, both ends included, in key order.
  void scan(Run run, Event first, Event last, const std::function<void(const Fragment&)>& visit,
            const Selection& subdetectors = {});

  // Starts a worker loop, with a thread for each slot and two connections of its own.
  [[nodiscard]] Worker work(Handler handler, WorkerOptions options = {}) const;

  // Starts a worker loop that has no handler, and so no use for on_error.
  [[nodiscard]] Source source(WorkerOptions options = {}) const;

  // Returns as soon as there are any events, or with none after the wait.
  [[nodiscard]] std::vector<Claim> claim(const ClaimOptions& options = {});

  // Claims one chosen event, if it is waiting now. The count, wait and runs don't apply.
  [[nodiscard]] std::optional<Claim> claim_event(Run run, Event event, ClaimOptions options = {});

  // Reads up to `count` of the newest complete events, without claiming them.
  std::vector<Sample> sample(Run run, unsigned count = 1, const Selection& subdetectors = {},
                             const std::vector<std::string>& types = {});

  // Its number in Claim::failed_workers. It stays the same when the client reconnects.
  std::int64_t worker() const;

  // Reads fragments that the claim didn't bring along. Up to 16 threads may read at once.
  Fragments read(const Claim& claim, const Selection& subdetectors = {});

  // Restarts the lease. Call it from the work itself, so that a hung filter loses it.
  void renew(const Claim& claim);
  // Puts back an event that this worker couldn't finish, which counts against the event.
  void release(const Claim& claim);
  // Puts back an event that this worker hasn't tried. Nothing counts against it.
  void give_back(const Claim& claim);
  void remove(const Claim& claim);  // The gateway's EV.DELETE.
  void keep(const Claim& claim, const std::string& stream = {});

  // Keeps the event in several streams, and saves a result with it in the same step.
  void keep_with(const Claim& claim, Decision decision);

  // Sends the event and a result on to a later filter stage, by default the next.
  void pass_on(const Claim& claim, std::string stage = {}, std::string result = {});

  // Sends many actions at once.
  [[nodiscard]] std::vector<Outcome> act(const std::vector<Action>& actions);

  void open_run(Run run, unsigned subdetectors, std::chrono::milliseconds incomplete_after = {});
  void open_run_with(Run run, unsigned subdetectors, const RunSettings& settings);
  // Changes the given settings of an open run.
  void change_run(Run run, const RunChange& change);
  void close_run(Run run);
  // Returns once later events are shut out, and doesn't wait for the close.
  void end_run(Run run, const Ending& ending);
  // Has a stage give out no more claims. By default that is every filter stage.
  void hold_run(Run run, const std::string& stage = {});
  void resume_run(Run run, const std::string& stage = {});
  // Archives every event of the span that isn't yet deleted, whatever the filters say.
  void keep_span(Run run, Event first, Event last, const std::string& stream);
  // Closes a block and all earlier ones for good. The run stays open.
  void close_block(Run run, std::uint64_t block);
  void end_block(Run run, std::uint64_t block, const Ending& ending);
  BlockLedger block_ledger(Run run, std::uint64_t block);
  // Whether the run is closed, with nothing left for filters, or if `kept` for archivers.
  bool has_ended(Run run, bool kept = false);
  // Gives up a closed run's unfiltered events for good, and counts them. Kept ones stay.
  std::int64_t discard_run(Run run);
  RunSummary summary(Run run);
  // Every run that was ever opened, with its state.
  std::map<Run, std::string> runs();
  RunInfo run_info(Run run);
  Status status();

  // Counts a span's events, both ends included.
  Ledger ledger(Run run, Event first = 0, Event last = ~Event{0});

  // Counts a run's events by trigger type.
  std::map<std::string, TypeLedger> type_ledgers(Run run);
  std::vector<HeldEvent> oldest_filling(Run run, unsigned count = 10);
  std::vector<HeldEvent> oldest_claimed(Run run, unsigned count = 10);

  // Ends the event's claim, and says whether it had one.
  bool take_back(Run run, Event event);

 private:
  std::unique_ptr<Link> link_;
};

}  // namespace evbuf
