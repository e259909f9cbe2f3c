package org.evbuf.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs the real store through every order of a few faults. In each run a node starts, checkpoints
 * and acknowledges records. At any sync the run may end in a kill, a failed sync or a power cut,
 * with each unsynced block kept, dropped or torn. Once, between runs, any block may rot.
 *
 * <p>Without rot, every start must find all that was acknowledged. With it, a start may instead
 * report the damage, but never passes off less as all.
 */
@Tag("slow")
class EveryCrashTest {
  private static final StoreSizes SIZES = new StoreSizes(8 << 10, 1, 4096, 1, 1 << 20, 1024);
  private static final int DISK_BYTES = 10 * SIZES.segmentBytes() + 3 * Disk.BLOCK_BYTES;
  private static final Codec<String> HEAD = Codec.of(String.class);
  private static final int WHOLE_RUN = Integer.MAX_VALUE;

  /** For a deeper search than a build has time for. */
  private static final int MORE_FAULTS = Integer.getInteger("evbuf.moreFaults", 0);

  private enum Outcome {
    WHOLE,
    DAMAGE_REPORTED
  }

  private record Stored(String head, long position, int length) {
    static final Codec<Stored> CODEC = Codec.of(Stored.class);
  }

  /** What the node with this identity has told its peers that it holds. */
  private record Promises(long nodeId, List<String> heads) {}

  private record State(CrashedDisk disk, Promises promises, boolean rotted, int faults) {
    State after(CrashedDisk next, Promises promised) {
      return new State(next, promised, rotted, faults + 1);
    }
  }

  private final byte[] image = new byte[DISK_BYTES];
  private final Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
  private int maxFaults;
  private int syncsOfLaterRuns;

  @Test
  void faultsAnywhere() {
    search(3 + MORE_FAULTS, WHOLE_RUN);
  }

  /** A start alone can't know what is durable, so these are the hard ones. */
  @Test
  void moreFaultsInTheFirstWritesOfEachStart() {
    search(4 + MORE_FAULTS, 2);
  }

  private void search(int faults, int syncs) {
    maxFaults = faults;
    syncsOfLaterRuns = syncs;
    explore(new State(CrashedDisk.blank(DISK_BYTES), new Promises(0, List.of()), false, 0), "");
    assertThat(outcomes).containsOnlyKeys(Outcome.values());
    System.out.println(faults + " faults: " + outcomes);
  }

  private void explore(State state, String story) {
    outcomes.merge(check(state, story), 1, Integer::sum);
    if (state.faults == maxFaults) {
      return;
    }
    Set<State> seen = new HashSet<>(Set.of(state.after(state.disk, state.promises)));
    BiConsumer<String, State> next =
        (fault, after) -> {
          if (seen.add(after)) {
            explore(after, story + "\n" + fault);
          }
        };
    if (!state.rotted) {
      state
          .disk
          .afterRot()
          .forEach(
              (rot, disk) ->
                  next.accept(
                      "rot " + rot, new State(disk, state.promises, true, state.faults + 1)));
    }
    CrashedDisk disk = state.disk;
    Promises promises = state.promises;
    int syncs = 0;
    for (Step step : run(state)) {
      disk = disk.written(step.writes);
      promises = step.promisedBefore;
      String when = "at sync " + ++syncs + " of a run, ";
      next.accept(when + "a kill", state.after(disk, promises));
      for (Map.Entry<String, CrashedDisk> each : disk.afterAFailedSync().entrySet()) {
        CrashedDisk left = each.getValue();
        next.accept(
            when + "a power cut" + each.getKey(), state.after(left.withoutCache(), promises));
        next.accept(when + "a failure" + each.getKey(), state.after(left, promises));
      }
      disk = disk.synced();
      if (state.faults > 0 && syncs == syncsOfLaterRuns) {
        return;
      }
    }
  }

  private Outcome check(State state, String story) {
    state.disk.copyTo(image);
    try {
      Recovery recovery = new Recovery(new ArrayDisk(image), SIZES);
      Superblock root = recovery.root();
      List<String> heads = recover(recovery).stream().map(Stored::head).toList();
      boolean newIdentity = root != null && root.nodeId() > state.promises.nodeId;
      if (newIdentity
          ? state.promises.nodeId > 0 && !state.rotted
          : !heads.containsAll(state.promises.heads)) {
        fail("found %s, but had promised %s:%s", heads, state.promises, story);
      }
      return Outcome.WHOLE;
    } catch (DamagedDiskException | UnusableDiskException e) {
      return state.rotted ? Outcome.DAMAGE_REPORTED : fail("nothing rotted, but:" + story, e);
    }
  }

  /** A checkpoint points into the log, as a node's does. */
  private static List<Stored> recover(Recovery recovery) {
    List<Stored> records = new ArrayList<>();
    if (recovery.root() == null) {
      return records;
    }
    for (ByteBuf manifest = recovery.manifest().skipBytes(1); manifest.isReadable(); ) {
      records.add(Stored.CODEC.read(manifest));
    }
    records.forEach(each -> recovery.segments().retain(each.position, each.length));
    recovery.replay(
        (frame, position) -> {
          records.add(new Stored(frame.head(HEAD), position, frame.length()));
          recovery.segments().retain(position, frame.length());
        });
    for (Stored each : records) {
      Frame frame = Frame.at(recovery.read(each.position, each.length), 0, each.length);
      if (frame == null || !frame.valuesIntact() || !frame.head(HEAD).equals(each.head)) {
        throw new DamagedDiskException(each + " is damaged");
      }
    }
    return records;
  }

  /** What is written before one sync. */
  private record Step(List<Disk.Write> writes, Promises promisedBefore) {}

  /** The syncs of a run that no fault ends. On a damaged disk it takes a new identity. */
  private List<Step> run(State state) {
    state.disk.copyTo(image);
    ArrayDisk disk = new ArrayDisk(image);
    long salt = state.faults + 1L;
    try {
      Recovery recovery = new Recovery(disk, SIZES);
      List<Stored> records = recover(recovery);
      long nodeId = recovery.root() == null ? salt : recovery.root().nodeId();
      return new Run(disk, recovery, salt, state.promises).of(nodeId, records);
    } catch (DamagedDiskException e) {
      return new Run(disk, new Recovery(disk, SIZES), salt, state.promises)
          .of(salt, new ArrayList<>());
    } catch (UnusableDiskException e) {
      return List.of();
    }
  }

  private static final class Run {
    private final List<Step> steps = new ArrayList<>();
    private final ArrayDisk disk;
    private final Store store;
    private final long salt;
    private Promises promises;

    Run(ArrayDisk disk, Recovery recovery, long salt, Promises promises) {
      this.disk = disk;
      this.salt = salt;
      this.promises = promises;
      store = recovery.open(salt, () -> 0);
    }

    List<Step> of(long nodeId, List<Stored> records) {
      ByteBuf manifest = Unpooled.buffer().writeByte(1);
      records.forEach(each -> Stored.CODEC.write(manifest, each));
      List<String> heads = new ArrayList<>(records.stream().map(Stored::head).toList());
      store.checkpoint(
          store.cut(nodeId, 1),
          ByteBufUtil.getBytes(manifest),
          () -> promises = new Promises(nodeId, List.copyOf(heads)));
      settle(() -> {});
      for (int round = 0; round < (salt == 1 ? 3 : 1); round++) {
        if (salt == 1 && round == 2) {
          // No superblock records this batch. Only the header of the next shows it to be synced.
          store.log().append(HEAD, "no promise", Unpooled.EMPTY_BUFFER);
          settle(() -> {});
        }
        String head = "round " + round + " of run " + salt;
        heads.add(head);
        store.log().append(HEAD, head, Unpooled.copiedBuffer("a value", UTF_8));
        long sequence = store.log().promise();
        settle(
            () -> {
              if (store.log().durableSequence() == sequence) {
                promises = new Promises(nodeId, List.copyOf(heads));
              }
            });
      }
      assertThat(promises.heads).isEqualTo(heads);
      steps.add(new Step(List.of(), promises));
      return steps;
    }

    private void settle(Runnable afterEachRound) {
      do {
        afterEachRound.run();
        store.flush();
        disk.rounds.stream()
            .flatMap(List::stream)
            .forEach(writes -> steps.add(new Step(copyOf(writes), promises)));
        disk.rounds.clear();
      } while (disk.finishOne());
    }

    private static List<Disk.Write> copyOf(List<Disk.Write> writes) {
      return writes.stream()
          .map(
              write ->
                  new Disk.Write(
                      write.position(),
                      Unpooled.copiedBuffer(write.bytes().duplicate()).nioBuffer()))
          .toList();
    }
  }
}
