package org.evbuf.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.Membership;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.DamagedDiskException;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A checkpoint of a group that has applied entry 5, and which points to its later entries. */
class RecoveredStateTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 16, 4, 4096, 4, 1 << 20, 1024);
  private static final int GROUP = 1;
  private static final long APPLIED = 5;

  private final byte[] image = new byte[32 * SIZES.segmentBytes()];
  private final ArrayDisk disk = new ArrayDisk(image);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> 0);

  @BeforeEach
  void start() {
    checkpoint();
  }

  static Stream<LogRecord> otherRecords() {
    return Stream.of(
        entry(GROUP, APPLIED, 1, APPLIED),
        entry(GROUP, 6, 1, APPLIED),
        entry(GROUP, 8, 1, APPLIED),
        entry(GROUP + 1, 7, 1, APPLIED),
        new LogRecord.Vote(GROUP, 1, 9));
  }

  @ParameterizedTest
  @MethodSource("otherRecords")
  void anIntactRecordInAnEntrysPlaceIsDamage(LogRecord other) {
    checkpoint(append(entry(GROUP, 6, 1, APPLIED)), append(other));

    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void aReplacedEntryInItsSuccessorsPlaceIsDamage() {
    Manifest.Place replaced = append(entry(GROUP, 6, 1, APPLIED));
    Manifest.Place successor = append(entry(GROUP, 6, 2, APPLIED));
    checkpoint(successor);
    System.arraycopy(image, offsetOf(replaced), image, offsetOf(successor), replaced.length());

    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void onlyAnEntrysOwnBytesAreCopiedForward() {
    LogRecord.Entry head = new LogRecord.Entry(GROUP, 6, 2, APPLIED, false, new byte[0]);
    long position = append(head).position();
    StoredEntry entry =
        new StoredEntry(head, store.log().lastFrame(), position, 0, store.segments());

    entry.copyForward(bytesOf(entry(GROUP, 6, 1, APPLIED)), store);
    assertThat(entry.position).isEqualTo(position);

    entry.copyForward(bytesOf(head), store);
    assertThat(entry.position).isNotEqualTo(position);
    checkpoint(entry.place());
    assertThat(restart().termAt(6)).isEqualTo(2);
  }

  private static ByteBuf bytesOf(LogRecord record) {
    return Frame.write(Unpooled.buffer(), LogRecord.CODEC, record, Unpooled.EMPTY_BUFFER).buffer();
  }

  private int offsetOf(Manifest.Place place) {
    return (int) store.segments().fileOffset(place.position());
  }

  @Test
  void entriesThatWereReplacedOrMovedOrThatCommitEachOtherAreSound() {
    append(entry(GROUP, 7, 1, APPLIED));
    Manifest.Place replacement = append(entry(GROUP, 7, 2, 6));
    Manifest.Place bare = append(new LogRecord.BareEntry(GROUP, 8, 2, new byte[0]));
    Manifest.Place last = append(entry(GROUP, 9, 2, 8));
    Manifest.Place moved = append(entry(GROUP, 6, 1, APPLIED));
    checkpoint(moved, replacement, bare, last);

    RaftLog<StoredEntry> log = restart();

    assertThat(log.lastIndex()).isEqualTo(9);
    assertThat(log.commit()).isEqualTo(8);
  }

  private static LogRecord entry(int group, long index, long term, long commit) {
    return new LogRecord.Entry(group, index, term, commit, false, new byte[0]);
  }

  private Manifest.Place append(LogRecord record) {
    long position = store.log().append(LogRecord.CODEC, record, Unpooled.EMPTY_BUFFER);
    Frame frame = store.log().lastFrame();
    return new Manifest.Place(position, frame.length(), Optional.of(frame.crc()));
  }

  private void checkpoint(Manifest.Place... unapplied) {
    RaftState raft = new RaftState(2, 0, APPLIED, 1, Membership.NONE, RaftState.Position.NONE);
    Manifest.Replica replica =
        new Manifest.Replica(GROUP, true, raft, List.of(), List.of(unapplied));
    Manifest manifest = new Manifest(List.of(), List.of(), List.of(replica));
    store.checkpoint(store.cut(1, 1), manifest.encode(store.log().level()), () -> {});
    do {
      store.flush();
    } while (disk.finishOne());
  }

  private RaftLog<StoredEntry> restart() {
    RecoveredState state = new RecoveredState(new Recovery(disk, SIZES), () -> 0);
    state.load();
    return state.eventReplicas.values().iterator().next().raft().log();
  }
}
