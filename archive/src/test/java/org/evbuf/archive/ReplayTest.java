package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.StoredEvent.Condition;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay puts every archived event as it was, or fails and says which it didn't. */
class ReplayTest {
  private static LocalCluster cluster;
  private static EvbufClient client;
  private static long run = 100;

  @TempDir Path out;

  @BeforeAll
  static void startCluster(@TempDir Path folder) throws Exception {
    cluster = LocalCluster.start(folder, 3);
    client =
        EvbufClient.connect(
            ClientOptions.of(cluster.addresses())
                .withCredentials(cluster.credentials(Role.OPERATOR)));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void markTheFolder() throws IOException {
    Events.marked(out);
  }

  @BeforeEach
  void openRun() {
    client.admin().openRun(++run, RunSettings.of(2)).join();
  }

  @Test
  void theEventsOfAllStreamsArePutRoughlyInOrder() throws Exception {
    Events.store(out, "jets", LongStream.range(0, 12_000).filter(event -> event % 10 != 0), 2);
    Events.store(out, "muons", LongStream.range(0, 12_000).filter(event -> event % 10 == 0), 2);
    List<Long> order = new ArrayList<>();
    Replay.into(finishing(event -> !order.add(event)), run, List.of(out));
    assertThat(order.lastIndexOf(0L)).isLessThan(order.indexOf(5_001L));
    assertThat(client.admin().ledger(run).join().ready()).isEqualTo(12_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {Provenance.NO_IDENTITY, 2})
  void twoRunsOfOneNumberMixNeitherInOneReplayNorInTwo(long other) throws Exception {
    ArchiveFolder folder = new ArchiveFolder(out);
    Path first = folder.store(wholeEvent(1, 5));
    Path second = folder.store(wholeEvent(other, 6));
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContainingAll(
            "2 different runs", first.toString(), second.toString(), "identity 0000000000000001");
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out), Optional.of(3L)))
        .hasMessageContaining("no file is of a run with that identity");

    assertThat(Replay.into(client, run, List.of(out), Optional.of(1L)).events()).isOne();
    assertThat(Replay.into(client, run, List.of(first)).events()).isOne();
    assertThatThrownBy(() -> Replay.into(client, run, List.of(second)))
        .hasMessageStartingWith("INVALID: run %d is a replay of run 7", run);
    assertThat(client.get(run, 5, 0).join()).isPresent();
    assertThat(client.get(run, 6, 0).join()).isEmpty();
  }

  private static Batch wholeEvent(long runIdentity, long event) {
    Batch batch = new Batch(new Batch.Key(7, runIdentity, "jets"), 0);
    batch.add(
        Events.event(
            Events.whole(event, 2),
            List.of(new Fragment(event, 0, new byte[1]), new Fragment(event, 1, new byte[1]))));
    return batch;
  }

  @Test
  void eventsThatTheRunWronglyCallsFinishedAreCountedInAnError() throws Exception {
    Events.store(out, "jets", LongStream.range(0, 100), 2);
    EvbufClient forgetful = finishing(event -> event == 40 || event == 41);
    assertThatThrownBy(() -> Replay.into(forgetful, run, List.of(out)))
        .hasMessageContaining("2, from event 40 on, are too old");
    assertThat(client.admin().ledger(run).join().ready()).isEqualTo(98);
  }

  @Test
  void aRepeatGoesOnPastAnEventThatWasMarkedHalfPut() throws Exception {
    Events.store(out, "jets", LongStream.range(0, 5_000), 2);
    assertThat(client.put(run, 3, 0, new byte[1]).join().saved()).isTrue();
    client.admin().markIncomplete(run, 3, 3).join();
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("1, from event 3 on, were marked incomplete");
    assertThat(client.admin().ledger(run).join().ready()).isEqualTo(5_000);
  }

  @Test
  void aReplayThatIsRefusedPartWayIsInDoubt() throws Exception {
    Events.store(out, "jets", LongStream.range(0, 10), 2);
    assertThat(client.put(run, 3, 0, new byte[77]).join().saved()).isTrue();
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageStartingWith("UNKNOWN: some events may have been replayed")
        .hasMessageContaining("subdetector 0 of event 3 was not saved");
  }

  @Test
  void aRepeatSaysSoIfAFilterHasFinishedAHalfPutEvent() throws Exception {
    Events.store(out, "jets", LongStream.range(0, 10), 2);
    finishAfterFirstFragment(3);
    assertThatThrownBy(() -> Replay.into(finishing(event -> event == 3), run, List.of(out)))
        .hasMessageContaining("too old for it to tell");
  }

  @Test
  void alsoIfTheArchiveLacksAnotherFragmentOfThatEvent() throws Exception {
    client.admin().openRun(++run, RunSettings.of(3)).join();
    Events.store(out, "jets", LongStream.range(0, 10), 3, 2);
    finishAfterFirstFragment(3);
    assertThatThrownBy(() -> Replay.into(finishing(event -> event == 3), run, List.of(out)))
        .hasMessageContaining("too old for it to tell");
  }

  @Test
  void aRepeatPutsTheRestAndNamesTheEventsThatItCouldNotPut() throws Exception {
    Events.store(out, "jets", LongStream.range(0, 10), 2, 1);
    Events.store(out, "jets", LongStream.of(10), 2);
    assertThat(client.put(run, 10, 1, new byte[77]).join().saved()).isTrue();
    finishAfterFirstFragment(10);
    assertThatThrownBy(() -> Replay.into(finishing(event -> event == 10), run, List.of(out)))
        .hasMessageContaining("1, from event 10 on, are too old");
    assertThat(client.admin().ledger(run).join().ready()).isEqualTo(10);
  }

  @Test
  void aPartialStreamDoesNotVouchForAWholeOne() throws Exception {
    Events.store(out, "calib", LongStream.of(3), 2, 1);
    Replay.into(client, run, List.of(out));
    assertThat(finish(3)).isEqualTo(Incomplete.REPLAYED);
    Events.store(out, "jets", LongStream.of(3), 2);
    assertThatThrownBy(() -> Replay.into(finishing(event -> event == 3), run, List.of(out)))
        .hasMessageContaining("1, from event 3 on, are too old");
  }

  @Test
  void eventsWithoutAFragmentAreCountedApart() throws Exception {
    Events.store(out, "jets", LongStream.of(1), 2);
    Events.store(out, "tla", LongStream.of(1, 2, 3), 2, 0);
    assertThat(Replay.into(client, run, List.of(out))).isEqualTo(new Replay.Totals(2, 1, 0, 2, 2));
  }

  @Test
  void aStreamWhoseLinkLeadsNowhereFailsIt() throws Exception {
    Events.store(out, "jets", LongStream.of(1), 2);
    Files.createSymbolicLink(out.resolve("run-7/muons"), out.resolve("volume/muons"));
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("run-7/muons leads to");
  }

  @Test
  void itNeverWaitsForRoomThatItsOwnUnmarkedEventsHold() throws Exception {
    Events.store(out, "calib", LongStream.of(1, 2), 2, 1);
    AtomicInteger refusals = new AtomicInteger();
    LongPredicate lacksRoom =
        event ->
            event == 2
                && client.admin().ledger(run).join().ready() == 0
                && refusals.incrementAndGet() < 3;
    Replay.into(answering(Answer.FULL, lacksRoom), run, List.of(out));
    assertThat(refusals).hasValue(1);
  }

  @Test
  void aReplaysMarksHideNoEventThatWasCutShort() throws Exception {
    Events.store(out, "jets", LongStream.of(1, 2), 2, 1);
    Replay.into(client, run, List.of(out));
    finish(1);
    Events.store(out, "jets", LongStream.of(3), 2);
    finishAfterFirstFragment(3);
    assertThatThrownBy(() -> Replay.into(finishing(event -> event != 2), run, List.of(out)))
        .hasMessageContaining("too old for it to tell");
  }

  /** Either may have a fragment that the other lacks. */
  @ParameterizedTest
  @CsvSource({"1, INTACT", "2, LACKING"})
  void aDumpAndAnArchiveDoNotVouchForEachOther(int archived, Condition dumped, @TempDir Path dump)
      throws Exception {
    Events.store(out, "jets", LongStream.of(3), 2, archived);
    new Dump(Events.marked(dump)).add(List.of(Events.stored(3, "\0", Condition.INTACT, dumped)));
    if (archived == 1) {
      Replay.into(client, run, List.of(out));
    } else {
      assertThatThrownBy(() -> Replay.into(client, run, List.of(dump)))
          .hasMessageContaining("lacking or damaged");
    }
    finish(3);
    assertThatThrownBy(
            () -> Replay.into(finishing(event -> true), run, List.of(archived == 1 ? dump : out)))
        .hasMessageContaining("too old for it to tell");
  }

  @Test
  void twoValuesOfOneFragmentAreRefused() throws Exception {
    for (String value : List.of("one history's", "the other's")) {
      new Dump(out).add(List.of(Events.stored(3, value, Condition.LACKING, Condition.INTACT)));
    }
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("subdetector 1 of event 3 has one value in");
    assertThat(client.admin().ledger(run).join().begun()).isZero();
  }

  @Test
  void alsoIfEachEndsInItsOwnCrc() throws Exception {
    for (byte value = 1; value <= 2; value++) {
      ByteBuffer framed = ByteBuffer.allocate(5).order(ByteOrder.LITTLE_ENDIAN).put(value);
      framed.putInt((int) Hdf5Layout.crc32Of(new byte[] {value}));
      Batch batch = new Batch(Events.key("jets"), 0);
      batch.add(
          Events.event(
              Events.whole(3, 2),
              List.of(new Fragment(3, 0, framed.array()), new Fragment(3, 1, new byte[1]))));
      new ArchiveFolder(out).store(batch);
    }
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("subdetector 0 of event 3 has one value in");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tablesThatReadAsZerosAreNoEmptyFragments(boolean ofAnOldFile) throws Exception {
    H5py.require();
    Path file = Events.store(out, "jets", LongStream.range(1, 4), 2);
    H5py.run(
        out,
        """
        with h5py.File(next(folder.rglob('*.h5')), 'r+') as f:
            for name in ('offset', 'length', 'crc32'):
                f[name][...] = 0
                if %s: del f[name].attrs['crc32']
        """
            .formatted(ofAnOldFile ? "True" : "False"));
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("damaged in " + file);
    assertThatThrownBy(() -> H5py.fragments(out)).hasMessageContaining("damaged");
  }

  /** So no replay of event 1 can succeed in the one run and fail in the other. */
  @Test
  void aRunThatCutAnEventShortAnswersLikeOneThatHadItWhole() throws Exception {
    Events.store(out, "jets", LongStream.of(1), 2);
    List<List<Object>> answers = new ArrayList<>();
    for (long whole = 0; whole <= 1; whole++) {
      client.admin().openRun(++run, RunSettings.of(2)).join();
      assertThat(client.put(run, whole, 1, new byte[1]).join().saved()).isTrue();
      finishAfterFirstFragment(0);
      finishAfterFirstFragment(1);
      answers.add(
          List.of(
              client.admin().ledger(run).join(),
              client.admin().ledger(run, 0, 0).join(),
              client.admin().ledger(run, 1, 1).join()));
      assertThatThrownBy(() -> Replay.into(finishing(event -> true), run, List.of(out)))
          .hasMessageContaining("too old for it to tell");
    }
    assertThat(answers.get(0)).isEqualTo(answers.get(1));
  }

  private static void finishAfterFirstFragment(long event) {
    assertThat(client.put(run, event, 0, new byte[1]).join().saved()).isTrue();
    client.admin().markIncomplete(run, event, event).join();
    finish(event);
  }

  private static Incomplete finish(long event) {
    var claim = client.claim(run, event, ClaimOptions.of(Queue.READY)).join().orElseThrow();
    assertThat(claim.delete().join().ok()).isTrue();
    return claim.grant().incomplete();
  }

  /** The last event's number can rise without breaking the order. */
  @ParameterizedTest
  @CsvSource({"event, 8, 1", "event, 17, 4", "state, 3, 1", "state, 3, 64"})
  void aFlippedBitInATableIsRefusedBeforeAnyPut(String table, int at, int bit) throws Exception {
    Path file = Events.store(out, "jets", LongStream.range(0x5a5a5a00, 0x5a5a5a03), 2);
    flip(file, table, at, bit);
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("are damaged in " + file);
    assertThat(client.admin().ledger(run).join().begun()).isZero();
  }

  @Test
  void aFileWithoutCrcsOfItsRowsOpensAndIsCheckedByItsLayout() throws Exception {
    H5py.require();
    Path file = Events.store(out, "jets", LongStream.range(0x5a5a5a00, 0x5a5a5a03), 2);
    H5py.run(out, "with h5py.File(next(folder.rglob('*.h5')), 'r+') as f: del f['row_crc32']");
    assertThat(H5py.fragments(out)).hasSize(6);
    assertThat(Replay.into(client, run, List.of(out)).events()).isEqualTo(3);
    flip(file, "state", 3, 1);
    assertThatThrownBy(() -> Replay.into(client, run, List.of(out)))
        .hasMessageContaining("are damaged in " + file);
  }

  private static void flip(Path file, String table, int at, int bit) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    String text = new String(bytes, ISO_8859_1);
    // Each dataset is followed by its header, and the states come second.
    int start =
        table.equals("event")
            ? text.indexOf("\0ZZZ")
            : text.indexOf("OHDR", text.indexOf("OHDR") + 1) - 6;
    bytes[start + at] ^= (byte) bit;
    Files.write(file, bytes);
  }

  /** The client, but for the puts of some events, which get TOO_LATE. */
  private static EvbufClient finishing(LongPredicate events) {
    return answering(Answer.TOO_LATE, events);
  }

  private static EvbufClient answering(Answer answer, LongPredicate events) {
    return (EvbufClient)
        Proxy.newProxyInstance(
            EvbufClient.class.getClassLoader(),
            new Class<?>[] {EvbufClient.class},
            (proxy, method, arguments) ->
                method.getName().equals("put") && events.test((long) arguments[1])
                    ? CompletableFuture.completedFuture(new PutResult(answer, 0, ""))
                    : method.invoke(client, arguments));
  }
}
