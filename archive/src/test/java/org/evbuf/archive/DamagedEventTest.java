package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.FragmentPage;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept event, too large to come with its claim, has fragments whose reads get DAMAGED. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class DamagedEventTest {
  private static final int SUBDETECTORS = 8;
  private static final int VALUE_BYTES = 1 << 20;
  private static final String ROWS =
      """
      for _, _, stream, _, fragments in read_events(folder):
          print(stream, *(n for n, value in fragments.items() if set(value) == {n}))
      for path in sorted(folder.rglob("_damaged/*.h5")):
          print(*h5py.File(path)["state"][0])
      """;
  private static final String REST = "_damaged 1 2 4 5 6";
  private static final String STATES = "3 0 0 3 0 0 0 3";

  @TempDir Path folder;
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final AtomicInteger failedWholeReads = new AtomicInteger();
  private volatile BitSet unreadable = BitSet.valueOf(new byte[] {(byte) 0b1000_1001});
  private volatile Runnable onRestRead = () -> {};
  private LocalCluster cluster;
  private EvbufClient client;
  private Path out;

  @BeforeEach
  void startCluster() throws Exception {
    H5py.require();
    out = Events.marked(folder.resolve("out"));
    cluster = LocalCluster.start(folder, new ClusterMap.Shape(1, 1, 2), 256 << 20, false);
    client = EvbufClient.connect(ClientOptions.of(cluster.addresses()));
  }

  @AfterEach
  void stopCluster() {
    thread.shutdownNow();
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {VALUE_BYTES, Limits.MAX_FRAGMENT_BYTES})
  void theRestIsStoredOnceAndTheEventStaysUntilItIsWhole(int valueBytes) throws Exception {
    keepEvent(valueBytes);

    archiveUntil(
        options(),
        archiver -> {
          if (failedWholeReads.get() >= 4 && !unreadable.isEmpty()) {
            assertThat(archiver.totals().files()).isOne();
            assertThat(ledger().archived()).isZero();
            unreadable = new BitSet();
          }
          return ledger().archived() == 1;
        });

    assertThat(H5py.run(out, ROWS))
        .containsExactly(REST, "jets 0 1 2 3 4 5 6 7", "muons 0 1 2 3 4 5 6 7", STATES);
  }

  @Test
  void itIsGivenUpOnlyOnceTheRestIsInAFile() throws Exception {
    keepEvent(VALUE_BYTES);
    ArchiveOptions options = options().givingUpDamaged();
    Path obstacle = Events.marked(out.resolve("run-1")).resolve("_damaged");
    Files.createFile(obstacle);

    archiveUntil(options, archiver -> archiver.totals().failedFiles() >= 2);
    assertThat(ledger().held()).isOne();
    Files.delete(obstacle);
    archiveUntil(options, archiver -> ledger().held() == 0);

    assertThat(H5py.run(out, ROWS)).containsExactly(REST, STATES);
  }

  @Test
  void aFragmentThatIsMendedAfterTheSearchIsNotGivenUp() throws Exception {
    keepEvent(VALUE_BYTES);
    onRestRead = () -> unreadable.clear(3);

    archiveUntil(options().givingUpDamaged(), archiver -> ledger().held() == 0);

    // Each file has a row of states, but the event is listed only once.
    assertThat(H5py.run(out, ROWS)).hasSize(3).contains(STATES, "3 0 0 0 0 0 0 3");
  }

  private ArchiveOptions options() {
    return ArchiveOptions.of(out).withFileMs(50);
  }

  private void keepEvent(int valueBytes) {
    client.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
    for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
      byte[] value = new byte[valueBytes];
      Arrays.fill(value, (byte) subdetector);
      assertThat(client.put(1, 0, subdetector, value).join().answer()).isEqualTo(Answer.SAVED);
    }
    ClaimOptions bare = ClaimOptions.of(Queue.READY).withSelection(Selection.NONE);
    assertThat(client.claim(bare).join().get(0).keep("jets,muons").join().ok()).isTrue();
  }

  private Ledger ledger() {
    return client.admin().ledger(1).join();
  }

  private void archiveUntil(ArchiveOptions options, Predicate<Archiver> done) throws Exception {
    Archiver archiver = new Archiver(damaging(), options);
    Future<Archiver.Totals> ended = thread.submit(archiver::run);
    try {
      while (!done.test(archiver) && !ended.isDone()) {
        Thread.sleep(20);
      }
    } finally {
      archiver.stop();
    }
    ended.get();
  }

  private EvbufClient damaging() {
    return (EvbufClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {EvbufClient.class},
            (proxy, method, arguments) ->
                method.getName().equals("readPage") && fails((Selection) arguments[3])
                    ? CompletableFuture.<FragmentPage>failedFuture(
                        new EvbufException(Answer.DAMAGED, "no copy can be read"))
                    : method.invoke(client, arguments));
  }

  private boolean fails(Selection selection) {
    boolean fails =
        IntStream.range(0, SUBDETECTORS).filter(selection::includes).anyMatch(unreadable::get);
    failedWholeReads.addAndGet(fails && selection.all() ? 1 : 0);
    if (!fails && selection.includes(1) && selection.includes(2)) {
      onRestRead.run();
    }
    return fails;
  }
}
