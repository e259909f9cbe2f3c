package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.client.Outcome;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Archivers on a real cluster. Each test has a run of its own, and leaves the buffer empty. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ArchiverTest {
  private static final int SUBDETECTORS = 4;
  private static final int GIANT_SUBDETECTORS = 6;
  private static LocalCluster cluster;
  private static EvbufClient client;
  private static long lastRun;

  @TempDir Path out;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Archiver> archivers = new ArrayList<>();
  private final List<Future<Archiver.Totals>> running = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private final List<String> expected = new ArrayList<>();
  private final List<CompletableFuture<PutResult>> puts = new ArrayList<>();
  private final Random random = new Random(1);
  private long run;

  @BeforeAll
  static void startCluster(@TempDir Path folder) throws Exception {
    H5py.require();
    cluster = LocalCluster.start(folder, 3);
    client = connect(Role.OPERATOR);
  }

  private static EvbufClient connect(Role role) {
    return EvbufClient.connect(
        ClientOptions.of(cluster.addresses()).withCredentials(cluster.credentials(role)));
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      client.close();
      cluster.close();
    }
  }

  @BeforeEach
  void markTheFolder() throws IOException {
    Events.marked(out);
  }

  @BeforeEach
  void openRun() {
    run = ++lastRun;
    client.admin().openRun(run, RunSettings.of(SUBDETECTORS)).join();
  }

  @AfterEach
  void stopArchivers() throws Exception {
    processes.forEach(Process::destroyForcibly);
    archivers.forEach(Archiver::stop);
    for (Future<Archiver.Totals> archiver : running) {
      archiver.get();
    }
    threads.shutdown();
  }

  private Archiver start(ArchiveOptions options) throws Exception {
    return start(client, options);
  }

  private Archiver start(EvbufClient through, ArchiveOptions options) throws Exception {
    Archiver archiver = new Archiver(through, options);
    archivers.add(archiver);
    running.add(threads.submit(() -> archiver.run()));
    return archiver;
  }

  private Process startProcess(String fileLimit, long fileBytes) throws Exception {
    String seeds = String.join(",", cluster.addresses());
    Process process = ArchiverProcess.start(seeds, out, fileLimit, fileBytes);
    processes.add(process);
    return process;
  }

  private static void awaitLine(Process process, String text) {
    assertThat(process.inputReader(UTF_8).lines().filter(line -> line.contains(text)).findFirst())
        .isPresent();
  }

  private void put(String stream, long event, int subdetector, int bytes) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    puts.add(client.put(run, event, subdetector, value));
    expected.add(H5py.line(run, stream.isEmpty() ? "_default" : stream, event, subdetector, value));
  }

  private void awaitPuts() {
    assertThat(puts).extracting(put -> put.join().answer()).containsOnly(Answer.SAVED);
  }

  private void keep(int count, LongFunction<String> streamOf) {
    List<CompletableFuture<Outcome>> keeps = new ArrayList<>();
    ClaimOptions options = ClaimOptions.of(Queue.READY).withMax(256).withSelection(Selection.NONE);
    while (keeps.size() < count) {
      for (Claim claim : client.claim(options).join()) {
        keeps.add(claim.keep(streamOf.apply(claim.event())));
      }
    }
    assertThat(keeps).allMatch(keep -> keep.join().ok());
  }

  /** Their numbers cross 2^63, where a signed one would turn negative. */
  private void keepEvents(int count, LongFunction<String> streamOf) {
    for (int i = 0; i < count; i++) {
      long event = Long.MAX_VALUE - count / 2 + i;
      for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
        put(streamOf.apply(event), event, subdetector, random.nextInt(4) * 700);
      }
    }
    awaitPuts();
    keep(count, streamOf);
  }

  private Ledger ledger() {
    return client.admin().ledger(run).join();
  }

  private void expectAllArchived(int count) throws Exception {
    while (ledger().archived() < count) {
      Thread.sleep(50);
    }
    assertThat(ledger().held()).isZero();
    assertThat(H5py.fragments(out).stream().sorted().toList())
        .isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void twoArchiversShareTheStreamsWithoutRepeats() throws Exception {
    ArchiveOptions options = ArchiveOptions.of(out).withFileBytes(500_000).withFileMs(500);
    Archiver one = start(options);
    Archiver other = start(options);
    keepEvents(900, event -> List.of("", "muons", "jets").get(Math.floorMod(event, 3)));
    expectAllArchived(900);
    assertThat(one.totals().events() + other.totals().events()).isEqualTo(900);
  }

  @Test
  void aFileThatHasStoppedFillingIsWrittenOnceTheBufferIsFull() throws Exception {
    var signal = new AtomicReference<>(new BusySignal(BusySignal.Cause.NONE, 0));
    EvbufClient signalling =
        (EvbufClient)
            Proxy.newProxyInstance(
                EvbufClient.class.getClassLoader(),
                new Class<?>[] {EvbufClient.class},
                (proxy, method, arguments) ->
                    method.getName().equals("busy")
                        ? CompletableFuture.completedFuture(signal.get())
                        : method.invoke(client, arguments));
    keepEvents(10, event -> "");
    Archiver archiver =
        start(signalling, ArchiveOptions.of(out).withFileMs(ArchiveOptions.MAX_FILE_MS));
    Thread.sleep(2_500);
    assertThat(archiver.totals().files()).isZero();

    signal.set(new BusySignal(BusySignal.Cause.FULL, 1000));
    expectAllArchived(10);
  }

  @Test
  void giantAndIncompleteEventsArriveWithoutFillingAFile() throws Exception {
    client.admin().expect(run, 3, 0, false).join();
    for (int subdetector = 0; subdetector < 3; subdetector++) {
      put("", 1, subdetector, Limits.MAX_FRAGMENT_BYTES / 2);
    }
    put("", 2, 1, 0);
    awaitPuts();
    client.admin().closeRun(run).join();
    keep(2, event -> "");
    start(ArchiveOptions.of(out).withFileMs(200));
    expectAllArchived(2);
    assertThat(
            H5py.run(
                out,
                """
                for path in sorted(folder.rglob("*.h5")):
                    print(*h5py.File(path)["state"][:].tolist(), sep="\\n")
                """))
        .containsExactly("[0, 0, 0, 2]", "[1, 0, 1, 2]");
  }

  @Test
  void eventThatNoFilterCouldFinishIsArchivedApart() throws Exception {
    int attempts = 4;
    run = ++lastRun;
    client
        .admin()
        .openRun(
            run,
            new RunSettings(SUBDETECTORS, 64, 0, 0, 300_000, attempts)
                .withRetryWindowGivingWay(true))
        .join();
    for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
      puts.add(client.put(run, 0, subdetector, new byte[1]));
      put("_quarantined", 1, subdetector, 100);
    }
    awaitPuts();
    // Worker 1 shows that it is sound by finishing the healthy event after the other has failed.
    ClaimOptions first = ClaimOptions.of(Queue.READY).withWorker(1);
    Claim healthy = client.claim(run, 0, first).join().orElseThrow();
    assertThat(client.claim(run, 1, first).join().orElseThrow().release().join().ok()).isTrue();
    assertThat(healthy.delete().join().ok()).isTrue();
    ClaimOptions abandoned =
        ClaimOptions.of(Queue.READY).withLease(Duration.ofSeconds(1)).withManualRenewal();
    for (int worker : new int[] {2, 3, 1}) {
      assertThat(client.claim(abandoned.withWorker(worker)).join()).hasSize(1);
    }
    start(ArchiveOptions.of(out).withFileMs(100));
    expectAllArchived(1);
    assertThat(
            H5py.run(
                out,
                """
                file = h5py.File(next(folder.rglob("*.h5")))
                print(file["quarantined"][0], file["filter_attempts"][0], file["archive_attempt"][0])
                """))
        .containsExactly("1 " + attempts + " 1");
  }

  @Test
  void anEventLeavesTheBufferOnlyOnceEachOfItsStreamsHasItWithItsResult() throws Exception {
    Path obstacle = Files.createFile(Events.marked(out.resolve("run-" + run)).resolve("express"));
    for (int event = 1; event <= 2; event++) {
      for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
        put("", event, subdetector, 10);
      }
    }
    awaitPuts();
    byte[] largest = new byte[Limits.MAX_RESULT_BYTES];
    random.nextBytes(largest);
    ClaimOptions options = ClaimOptions.of(Queue.READY);
    assertThat(client.claim(run, 1, options).join().orElseThrow().keep("HLT.Mu20").join().ok())
        .isTrue();
    assertThat(
            client
                .claim(run, 2, options)
                .join()
                .orElseThrow()
                .keep(List.of("HLT.Mu20", "express", "HLT.Mu20"), largest)
                .join()
                .ok())
        .isTrue();
    Archiver archiver = start(ArchiveOptions.of(out).withFileMs(100));
    while (archiver.totals().failedFiles() == 0 || ledger().archived() == 0) {
      Thread.sleep(20);
    }
    assertThat(ledger().kept()).isEqualTo(1);
    Files.delete(obstacle);
    while (ledger().archived() < 2) {
      Thread.sleep(20);
    }
    String hex = HexFormat.of().formatHex(largest);
    assertThat(
            H5py.run(
                out,
                """
    for _, _, stream, event, streams, result in read_decisions(folder):
        print(stream, event, *streams, result.hex())
    """))
        .containsOnly(
            "HLT.Mu20 1 HLT.Mu20 ",
            "HLT.Mu20 2 HLT.Mu20 express " + hex,
            "express 2 HLT.Mu20 express " + hex);
    assertThat(H5py.fragments(out)).hasSize(3 * SUBDETECTORS);
  }

  @Test
  void killedArchiverLosesNothing() throws Exception {
    keepEvents(600, event -> "");
    // The size leaves a remainder in its hands even if it gets through all else before it dies.
    Process doomed = startProcess("unlimited", 350_000);
    awaitLine(doomed, "Wrote ");
    doomed.destroyForcibly().waitFor();
    assertThat(ledger().kept()).isPositive();
    start(ArchiveOptions.of(out).withFileMs(200));
    expectAllArchived(600);
  }

  @Test
  void archiverThatRunsOutOfSpaceDeletesNothingAndAnotherTakesOver() throws Exception {
    keepEvents(200, event -> "");
    awaitLine(startProcess("8", 100_000), "stay in the buffer");
    assertThat(ledger().archived()).isZero();
    start(ArchiveOptions.of(out).withFileMs(200));
    expectAllArchived(200);
  }

  @Test
  void archiverResumesOnceItsFolderIsUsable() throws Exception {
    Path obstacle = Files.createFile(out.resolve("run-" + run));
    keepEvents(20, event -> "");
    Archiver archiver = start(ArchiveOptions.of(out).withFileMs(100));
    while (archiver.totals().failedFiles() == 0) {
      Thread.sleep(20);
    }
    assertThat(ledger().kept()).isEqualTo(20);
    Files.delete(obstacle);
    expectAllArchived(20);
    assertThat(out.resolve(".partial")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamThatCannotBeWrittenNeitherRepeatsNorStarvesAnother(boolean giant) throws Exception {
    int subdetectors = giant ? 6 : SUBDETECTORS;
    run = ++lastRun;
    client.admin().openRun(run, RunSettings.of(subdetectors)).join();
    Path runFolder = Events.marked(out.resolve("run-" + run));
    Path jets = Files.createFile(runFolder.resolve("jets"));
    for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
      put("", 1, subdetector, giant ? Limits.MAX_FRAGMENT_BYTES : 100);
    }
    awaitPuts();
    keep(1, event -> "jets,muons");
    Archiver archiver = start(ArchiveOptions.of(out).withFileMs(50));
    while (archiver.totals().failedFiles() < 4) {
      Thread.sleep(20);
    }
    boolean starved = !Files.exists(runFolder.resolve("muons"));
    Files.delete(jets);
    while (ledger().archived() == 0) {
      Thread.sleep(20);
    }
    assertThat(starved).isFalse();
    assertThat(filesOf(runFolder.resolve("muons"))).hasSize(1);
    assertThat(filesOf(jets)).hasSize(1);
  }

  @Test
  void aReadThatHangsHoldsUpNeitherOtherEventsNorTheStop() throws Exception {
    for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
      put("", 1, subdetector, Limits.MAX_FRAGMENT_BYTES / 2);
    }
    awaitPuts();
    keep(1, event -> "");
    CountDownLatch reading = new CountDownLatch(1);
    CompletableFuture<FragmentPage> hung = new CompletableFuture<>();
    EvbufClient hanging = hanging(event -> true, reading, hung);
    Archiver archiver = new Archiver(hanging, ArchiveOptions.of(out).withFileMs(50));
    Future<Archiver.Totals> ended = threads.submit(archiver::run);
    try {
      reading.await();
      keepEvents(10, event -> "");
      for (int tries = 0; tries < 1_000 && ledger().archived() < 10; tries++) {
        Thread.sleep(20);
      }
      archiver.stop();
      assertThat(ended).succeedsWithin(Duration.ofSeconds(20)).matches(done -> done.events() == 10);
    } finally {
      archiver.stop();
      hung.completeExceptionally(new EvbufException(Answer.DAMAGED, ""));
    }
    start(ArchiveOptions.of(out).withFileMs(50));
    expectAllArchived(11);
  }

  @Test
  void readsThatHangHoldUpNoOtherLargeEvent() throws Exception {
    CountDownLatch reading = new CountDownLatch(4);
    CompletableFuture<FragmentPage> hung = new CompletableFuture<>();
    Archiver archiver =
        new Archiver(
            hanging(event -> event < 4, reading, hung), ArchiveOptions.of(out).withFileMs(50));
    Future<Archiver.Totals> ended = threads.submit(archiver::run);
    for (long event = 0; event <= 4; event++) {
      if (event == 4) {
        reading.await();
      }
      for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
        put("", event, subdetector, Limits.MAX_FRAGMENT_BYTES / 3);
      }
      awaitPuts();
      keep(1, any -> "");
    }
    Thread.sleep(3_000);
    archiver.stop();
    long archived = ended.get().events();
    hung.completeExceptionally(new EvbufException(Answer.DAMAGED, ""));
    start(ArchiveOptions.of(out).withFileMs(50));
    while (ledger().held() > 0) {
      Thread.sleep(50);
    }
    assertThat(archived).isOne();
  }

  @Test
  void eventsWhosePagesAreSlowAllGetThrough() throws Exception {
    int events = 8;
    for (long event = 0; event < events; event++) {
      for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
        put("", event, subdetector, Limits.MAX_FRAGMENT_BYTES / 3);
      }
      awaitPuts();
    }
    keep(events, any -> "");
    Executor late = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    EvbufClient slow = withPages((event, first, page) -> page.get().thenApplyAsync(p -> p, late));
    Archiver archiver = start(slow, ArchiveOptions.of(out).withFileMs(50));
    expectAllArchived(events);
    assertThat(archiver.totals().events()).isEqualTo(events);
  }

  @Test
  void aGiantThatHasFailedBeforeHoldsUpNoFileWhileItsLastPageHangs() throws Exception {
    assertThat(archivedBesideAGiantThatHangs(2)).isOne();
  }

  @Test
  void aNewGiantHoldsUpNoFileWhileItsLastPageHangs() throws Exception {
    assertThat(archivedBesideAGiantThatHangs(1)).isOne();
  }

  @Test
  void aFileThatHangsLeavesItsEventsToOthersAndHoldsUpNoStop() throws Exception {
    keepAGiant();
    CountDownLatch reading = new CountDownLatch(1);
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    ArchiveOptions options = ArchiveOptions.of(out).withFileMs(50).withLeaseMs(2_000);
    Archiver sick = start(hangingAtLastPage(reading, thaw), options);
    try {
      reading.await();
      keepASmallEventBesideTheGiant();
      start(ArchiveOptions.of(out).withFileMs(50));
      expectAllArchived(2);
      assertThat(sick.failing()).isTrue();
      sick.stop();
      assertThat(running.get(0)).succeedsWithin(Duration.ofSeconds(20));
    } finally {
      thaw.complete(null);
    }
  }

  @Test
  void theClaimsThatWaitAsAStreamHangsAreWithdrawn() throws Exception {
    keepEvents(1, event -> "jets");
    List<CompletableFuture<List<Claim>>> calls = new CopyOnWriteArrayList<>();
    EvbufClient answeringOnce =
        withPages(
            (event, first, page) -> page.get(),
            asked -> {
              var call =
                  calls.isEmpty()
                      ? client.claim(asked.withWait(Duration.ofSeconds(30)))
                      : new CompletableFuture<List<Claim>>();
              calls.add(call);
              return call;
            });
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    ArchiveFolder.Sync sync =
        folder -> {
          if (folder.path().endsWith("jets")) {
            thaw.join();
          }
        };
    Archiver archiver =
        new Archiver(answeringOnce, ArchiveOptions.of(out).withFileMs(50).withLeaseMs(2_000), sync);
    Future<Archiver.Totals> ended = threads.submit(archiver::run);
    try {
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> calls.stream().anyMatch(Future::isCancelled));
    } finally {
      thaw.complete(null);
      archiver.stop();
      ended.get();
    }
    start(ArchiveOptions.of(out).withFileMs(50));
    await().atMost(Duration.ofSeconds(30)).until(() -> ledger().held() == 0);
  }

  /** The hung stream's backlog is older, and many times what the archiver gathers for a file. */
  @Test
  void aStreamWhoseVolumeHangsHoldsNoOtherUpAndIsNotRepeated() throws Exception {
    keepEvents(400, event -> event - Long.MAX_VALUE < 100 ? "jets" : "muons");
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    Archiver archiver = startHangingForJets(ArchiveOptions.of(out).withFileBytes(8 << 10), thaw);
    try {
      await().atMost(Duration.ofSeconds(60)).until(() -> ledger().archived() == 100);
    } finally {
      thaw.complete(null);
    }
    expectAllArchived(400);
    assertThat(archiver.totals().events()).isEqualTo(400);
  }

  @Test
  void norDoesItsGiantHoldUpAnothers() throws Exception {
    run = ++lastRun;
    client.admin().openRun(run, RunSettings.of(GIANT_SUBDETECTORS)).join();
    for (long event = 0; event < 3; event++) {
      String stream = event < 2 ? "jets" : "muons";
      for (int subdetector = 0; subdetector < GIANT_SUBDETECTORS; subdetector++) {
        put(stream, event, subdetector, Limits.MAX_FRAGMENT_BYTES);
        awaitPuts();
      }
      keep(1, any -> stream);
    }
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    startHangingForJets(ArchiveOptions.of(out), thaw);
    try {
      await().atMost(Duration.ofSeconds(60)).until(() -> ledger().archived() == 1);
    } finally {
      thaw.complete(null);
    }
    expectAllArchived(3);
  }

  /** With leases so long that no file counts as hung within the test. */
  private Archiver startHangingForJets(ArchiveOptions options, CompletableFuture<Void> thaw)
      throws Exception {
    Archiver archiver =
        new Archiver(
            client,
            options.withFileMs(50).withLeaseMs(60_000),
            folder -> {
              if (folder.path().endsWith("jets")) {
                thaw.join();
              }
            });
    archivers.add(archiver);
    running.add(threads.submit(() -> archiver.run()));
    return archiver;
  }

  /** It takes longer than a file may, or than the client renews its claim. */
  @ParameterizedTest
  @CsvSource({"3000, 3000, 600", "2500, 7000, 0"})
  void aGiantWhosePagesAreSlowIsWrittenAtItsFirstAttempt(int pageMs, int leaseMs, int holdS)
      throws Exception {
    keepLargeEvents(1, 10);
    Executor late = CompletableFuture.delayedExecutor(pageMs, TimeUnit.MILLISECONDS);
    EvbufClient slow =
        withPages(
            (event, first, page) ->
                first < 4 ? page.get() : page.get().thenApplyAsync(same -> same, late),
            asked -> client.claim(asked.withLongestHold(Duration.ofSeconds(holdS))));
    Archiver archiver = start(slow, ArchiveOptions.of(out).withFileMs(50).withLeaseMs(leaseMs));
    while (ledger().archived() == 0) {
      assertThat(archiver.failing()).isFalse();
      Thread.sleep(20);
    }
    expectAllArchived(1);
  }

  @Test
  void giantsThatWaitForEachOtherArriveWhole() throws Exception {
    keepLargeEvents(3, GIANT_SUBDETECTORS);
    start(ArchiveOptions.of(out).withFileMs(50));
    expectAllArchived(3);
  }

  /** A page takes 1.2 s of the link, also if it has been given up after 2 s. */
  @Test
  void pagesDoNotCrowdEachOtherOutOfASlowLink() throws Exception {
    keepLargeEvents(4, 3);
    ExecutorService link = Executors.newSingleThreadExecutor();
    UnaryOperator<FragmentPage> carry =
        page ->
            new CompletableFuture<FragmentPage>()
                .completeOnTimeout(page, 1_200, TimeUnit.MILLISECONDS)
                .join();
    Pages pages =
        (event, first, page) ->
            page.get()
                .thenCompose(
                    read ->
                        CompletableFuture.supplyAsync(() -> carry.apply(read), link)
                            .copy()
                            .orTimeout(2, TimeUnit.SECONDS));
    try {
      start(withPages(pages), ArchiveOptions.of(out).withFileMs(50));
      expectAllArchived(4);
    } finally {
      link.shutdown();
    }
  }

  /** A pause would write the open file. {@code SlowLinkTest} has the pace of the later claims. */
  @Test
  void theFirstClaimIsSmallAndOneThatFindsTheLinkFullCausesNoPause() throws Exception {
    keepEvents(1, any -> "");
    BlockingQueue<Integer> asked = new LinkedBlockingQueue<>();
    BlockingQueue<CompletableFuture<List<Claim>>> calls = new LinkedBlockingQueue<>();
    Function<ClaimOptions, CompletableFuture<List<Claim>>> hold =
        options -> {
          CompletableFuture<List<Claim>> call = new CompletableFuture<>();
          asked.add(options.max());
          calls.add(call);
          return call;
        };
    Archiver archiver =
        start(
            withPages((event, first, page) -> page.get(), hold),
            ArchiveOptions.of(out).withFileMs(60_000));
    assertThat(asked.take()).isEqualTo(12);
    assertThat(asked.poll(300, TimeUnit.MILLISECONDS)).isNull();

    calls.take().complete(client.claim(ClaimOptions.of(Queue.KEPT)).join());
    for (int call = 0; call < 16; call++) {
      assertThat(asked.take()).isEqualTo(48);
    }
    calls.take().completeExceptionally(new EvbufException(Answer.NO_MAJORITY, "a full link"));
    assertThat(asked.poll(1, TimeUnit.SECONDS)).isNull();
    assertThat(archiver.totals().files()).isZero();

    calls.forEach(
        call -> call.completeExceptionally(new EvbufException(Answer.NO_MAJORITY, "no node")));
    expectAllArchived(1);
  }

  private void keepLargeEvents(int events, int subdetectors) {
    run = ++lastRun;
    client.admin().openRun(run, RunSettings.of(subdetectors)).join();
    for (int event = 0; event < events; event++) {
      for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
        put("", event, subdetector, Limits.MAX_FRAGMENT_BYTES);
        awaitPuts();
      }
    }
    keep(events, any -> "");
  }

  private void keepAGiant() {
    run = ++lastRun;
    client.admin().openRun(run, RunSettings.of(GIANT_SUBDETECTORS)).join();
    IntStream.range(0, GIANT_SUBDETECTORS)
        .forEach(each -> put("", 0, each, Limits.MAX_FRAGMENT_BYTES));
    awaitPuts();
    keep(1, any -> "");
  }

  private void keepASmallEventBesideTheGiant() {
    IntStream.range(0, GIANT_SUBDETECTORS).forEach(each -> put("", 1, each, 1));
    awaitPuts();
    keep(1, any -> "");
  }

  private EvbufClient hangingAtLastPage(CountDownLatch reading, CompletableFuture<Void> thaw) {
    return withPages(
        (event, first, page) -> {
          if (first < GIANT_SUBDETECTORS - 1) {
            return page.get();
          }
          reading.countDown();
          return thaw.thenCompose(any -> page.get());
        });
  }

  private long archivedBesideAGiantThatHangs(int attempt) throws Exception {
    keepAGiant();
    for (int before = 1; before < attempt; before++) {
      client.claim(run, 0, ClaimOptions.of(Queue.KEPT)).join().orElseThrow().release().join();
    }
    CountDownLatch reading = new CountDownLatch(1);
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    start(hangingAtLastPage(reading, thaw), ArchiveOptions.of(out).withFileMs(50));
    reading.await();
    keepASmallEventBesideTheGiant();
    for (int tries = 0; tries < 400 && ledger().archived() == 0; tries++) {
      Thread.sleep(20);
    }
    long archived = ledger().archived();
    thaw.complete(null);
    expectAllArchived(2);
    return archived;
  }

  /** The client, but for the pages of some events. */
  private EvbufClient hanging(
      LongPredicate events, CountDownLatch reading, CompletableFuture<FragmentPage> hung) {
    return withPages(
        (event, first, page) -> {
          if (!events.test(event)) {
            return page.get();
          }
          reading.countDown();
          return hung;
        });
  }

  private interface Pages {
    CompletableFuture<FragmentPage> read(
        long event, int firstSubdetector, Supplier<CompletableFuture<FragmentPage>> real);
  }

  private EvbufClient withPages(Pages pages) {
    return withPages(pages, client::claim);
  }

  private EvbufClient withPages(
      Pages pages, Function<ClaimOptions, CompletableFuture<List<Claim>>> claims) {
    return (EvbufClient)
        Proxy.newProxyInstance(
            EvbufClient.class.getClassLoader(),
            new Class<?>[] {EvbufClient.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("claim") && arguments[0] instanceof ClaimOptions asked) {
                return claims.apply(asked);
              } else if (!method.getName().equals("readPage")) {
                return method.invoke(client, arguments);
              }
              long event = (long) arguments[1];
              long token = (long) arguments[2];
              int first = (int) arguments[4];
              return pages.read(
                  event, first, () -> client.readPage(run, event, token, Selection.ALL, first));
            });
  }

  @Test
  void wrongRoleEndsTheArchiver() {
    try (EvbufClient readout = connect(Role.READOUT)) {
      assertThatThrownBy(() -> new Archiver(readout, ArchiveOptions.of(out)).run())
          .hasMessageContaining("DENIED");
    }
  }

  @Test
  void archiversTakeOnlyTheRunsAndStreamsThatTheyName() throws Exception {
    keepEvents(400, event -> List.of("jets", "", "mu", "mu2").get(Math.floorMod(event, 4)));
    ArchiveOptions options = ArchiveOptions.of(out).withFileMs(100);
    Archiver ofOtherRuns = start(options.withRuns(new Runs(run + 1, run + 9)));
    Archiver muons = start(options.withRuns(Runs.ALL.withStreams(List.of("mu", "rare"))));
    while (ledger().archived() < 100) {
      Thread.sleep(50);
    }
    assertThat(out.resolve("run-" + run).toFile().list()).containsExactly("mu");
    Archiver rest = start(options.withRuns(new Runs(run, run, List.of("_default", "jets", "mu2"))));
    expectAllArchived(400);
    assertThat(List.of(ofOtherRuns, muons, rest))
        .extracting(archiver -> archiver.totals().events())
        .containsExactly(0L, 100L, 300L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplayGivesFiltersTheSameEventsAgain(boolean compressed, @TempDir Path packed)
      throws Exception {
    keepEvents(600, event -> "muons");
    put("muons", 1, 2, 0);
    for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
      put("muons", 2, subdetector, Limits.MAX_FRAGMENT_BYTES);
    }
    awaitPuts();
    client.admin().closeRun(run).join();
    keep(2, event -> "muons");
    start(ArchiveOptions.of(out).withFileMs(500));
    expectAllArchived(602);
    List<Path> files = filesOf(out);
    Events.marked(packed);
    for (Path file : files) {
      Path copy = packed.resolve(file.getFileName());
      String filter = compressed ? "GZIP=1" : "NONE";
      assertThat(
              new ProcessBuilder("h5repack", "-f", filter, file.toString(), copy.toString())
                  .start()
                  .waitFor())
          .isZero();
    }

    long original = run;
    openRun();
    List<Path> sources = compressed ? List.of(packed) : List.of(out, packed);
    Replay.Totals totals = Replay.into(client, run, sources);
    assertThat(List.of(totals.events(), totals.incomplete())).containsExactly(602L, 1L);
    List<String> replayed = new ArrayList<>();
    while (ledger().held() > 0) {
      for (Claim claim : client.claim(ClaimOptions.of(Queue.READY).withMax(256)).join()) {
        for (Fragment fragment : claim.fragments().join()) {
          replayed.add(
              H5py.line(
                  original, "muons", claim.event(), fragment.subdetector(), fragment.value()));
        }
        assertThat(claim.delete().join().ok()).isTrue();
      }
    }
    assertThat(replayed.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
    assertThat(Replay.into(client, run, sources)).isEqualTo(totals);
    assertThat(ledger().held()).isZero();
  }

  @Test
  void aReplayRefusesFilesThatDoNotSuitTheRunOrAreDamaged() throws Exception {
    start(ArchiveOptions.of(out).withFileMs(100));
    for (int i = 0; i < 2; i++) {
      openRun();
      put("", 1, 0, 100);
      awaitPuts();
      client.admin().closeRun(run).join();
      keep(1, event -> "");
      expectAllArchived(1);
    }
    Path file = filesOf(out).get(0);
    assertThatThrownBy(() -> Replay.into(client, run, List.of(file)))
        .hasMessageContaining("is not open");
    assertThatThrownBy(() -> Replay.into(client, run + 1, List.of(file)))
        .hasMessageContaining("is not open");
    client.admin().openRun(++lastRun, RunSettings.of(9)).join();
    assertThatThrownBy(() -> Replay.into(client, lastRun, List.of(file)))
        .hasMessageContaining("has 4 subdetectors");
    openRun();
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("a run of its own");
    byte[] bytes = Files.readAllBytes(file);
    bytes[60] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> Replay.into(client, run, List.of(file)))
        .hasMessageContaining("event 1 is damaged");
    Files.writeString(file, "text");
    assertThatThrownBy(() -> Replay.into(client, run, List.of(file)))
        .hasMessageContaining("no archiver's file");
    assertThat(ledger().begun()).isZero();
  }

  @Test
  void aReplayIntoTheFilesOwnRunIsRefused() throws Exception {
    keepEvents(1, event -> "");
    start(ArchiveOptions.of(out).withFileMs(100));
    expectAllArchived(1);
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("takes no event twice");
  }

  private static List<Path> filesOf(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(".h5")).toList();
    }
  }
}
