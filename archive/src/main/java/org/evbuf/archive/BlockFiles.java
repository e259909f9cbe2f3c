package org.evbuf.archive;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RunRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps account of the files of runs with blocks, and writes each block's {@link Manifest} once its
 * ledger is final. A file's note is durable before its events are deleted, so none is missing then.
 */
final class BlockFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final long PAUSE_MS = 1_000;
  private static final long LAST_PASS_MS = 10_000;

  /** It is learnt as an event is taken, so that writing its file needs no cluster. */
  record Block(long number, String origin) {}

  private final Admin admin;
  private final ArchiveFolder folder;
  private final BlockNotes notes;
  private final Map<Long, Blocks> blocksByRun = new HashMap<>();
  private final Map<Provenance.Source, Description> descriptions = new HashMap<>();
  private @Nullable String origin;
  private final HangWatch watch;
  private boolean passFailed;

  private volatile boolean failed;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("evbuf-archive-manifests", true));

  BlockFiles(Admin admin, ArchiveFolder folder) {
    this.admin = admin;
    this.folder = folder;
    notes = new BlockNotes(folder);
    watch = new HangWatch(HangWatch.PATIENCE.plus(folder.shipTime()));
  }

  void start() {
    var unused =
        thread.scheduleWithFixedDelay(this::writeManifests, 0, PAUSE_MS, TimeUnit.MILLISECONDS);
  }

  /**
   * The event's block, if its run has any. It may wait for a node. Only the archiver's thread may
   * call it.
   *
   * @throws CompletionException if none answers
   */
  Optional<Block> blockOf(Grant event) {
    Blocks blocks =
        blocksByRun.computeIfAbsent(event.run(), run -> new Blocks(admin.blockSize(run).join(), 0));
    if (!blocks.exist()) {
      return Optional.empty();
    } else if (origin == null) {
      origin = FileNote.originOf(admin.knownMap().join());
    }
    return Optional.of(new Block(blocks.of(event.event()), origin));
  }

  /** Its run's, with the same terms as {@link #blockOf}. */
  Description descriptionOf(Grant event) {
    return descriptions.computeIfAbsent(
        new Provenance.Source(event.run(), event.runIdentity()),
        run -> {
          ClusterMap known = admin.knownMap().join();
          boolean current =
              known
                  .run(run.run())
                  .filter(its -> its.provenance().identity() == run.identity())
                  .isPresent();
          return Description.in(current ? known : admin.map().join(), run.run(), run.identity());
        });
  }

  /** After a salvage, a run's number may be opened again with other blocks. */
  void forgetRuns() {
    blocksByRun.clear();
    descriptions.clear();
    origin = null;
  }

  /** As {@link ArchiveFolder#store(Batch)}, for events of one block. */
  Path store(Batch batch) throws IOException {
    Optional<Block> block = batch.events().get(0).block();
    if (block.isEmpty()) {
      return folder.store(batch);
    }
    return folder.store(
        batch.key(),
        batch.events(),
        Map.of(),
        (name, draft) ->
            List.of(
                notes.noteOf(
                    batch.key().run(),
                    block.get().number,
                    FileNote.of(name, batch, draft, block.get().origin))));
  }

  /** Whether the folder's own disk takes a write. It hangs if that does. */
  boolean diskWorks() {
    try {
      folder.probe();
      return true;
    } catch (IOException failure) {
      return false;
    }
  }

  /** Whether a manifest can't be written, or hangs. Any thread may ask. */
  boolean failing() {
    return failed || watch.hangs();
  }

  private void writeManifests() {
    passFailed = false;
    try {
      watch.begin("Listing the blocks' notes", 0);
      List<BlockNotes.Pending> pending = notes.pending();
      ClusterMap map = ClusterMap.NONE;
      if (!pending.isEmpty()) {
        notes.attend();
        map = admin.map().join();
      }
      for (BlockNotes.Pending block : pending) {
        RunRecord run = map.run(block.run()).orElse(null);
        if (run != null && isClosed(block, run)) {
          watch.begin("A manifest of run " + block.run(), 0);
          writeIfFinal(
              block,
              new BlockNotes.LedgerOrigin(
                  FileNote.originOf(map), run.provenance().identity(), run.description()));
        }
      }
    } catch (IOException | RuntimeException | Error failure) {
      report(failure);
    }
    watch.end();
    failed = passFailed;
  }

  private static boolean isClosed(BlockNotes.Pending block, RunRecord run) {
    return run.state() != RunRecord.State.OPEN || run.settings().blocks().isClosed(block.block());
  }

  private void writeIfFinal(BlockNotes.Pending block, BlockNotes.LedgerOrigin ofLedger) {
    try {
      Optional<BlockLedger> ledger = ledgerOf(block);
      if (ledger.map(BlockLedger::isFinal).orElse(true)) {
        notes
            .turnIntoManifests(block, ledger, ofLedger)
            .forEach(name -> LOG.info("Wrote {}", name));
      }
    } catch (IOException | RuntimeException failure) {
      report(failure);
    }
  }

  /** Nothing if the buffer has forgotten it. */
  private Optional<BlockLedger> ledgerOf(BlockNotes.Pending block) {
    try {
      return Optional.of(admin.blockLedger(block.run(), block.block()).join());
    } catch (CompletionException failure) {
      if (EvbufException.of(failure).answer() == Answer.TOO_LATE) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /** Notes that have gone were taken by another archiver. */
  private void report(Throwable failure) {
    if (!(failure instanceof NoSuchFileException)) {
      passFailed = true;
      failed = true;
      LOG.warn("Can't write a manifest, and will try again: {}", failure.toString());
    }
  }

  /** Waits a while for one more pass. The next archiver in the folder does what is left. */
  @Override
  public void close() {
    CompletableFuture.runAsync(this::writeManifests, thread)
        .completeOnTimeout(null, LAST_PASS_MS, TimeUnit.MILLISECONDS)
        .join();
    thread.shutdownNow();
  }
}
