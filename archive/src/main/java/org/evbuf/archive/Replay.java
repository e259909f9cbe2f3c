package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.TriggerType;
import org.evbuf.protocol.TriggerTypes;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts archived events into an open run, under their own numbers, for filters to take again. It
 * succeeds only if every fragment in its files gets {@code SAVED}. Keys are write-once, so a repeat
 * of one that was cut short puts the rest.
 */
public final class Replay {
  private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

  // What is put between two looks at the busy signal.
  private static final int MOST_BYTES = 4 << 20;
  private static final int MOST_PUTS = 4096;

  /** So few that a group still has their receipts if they are sent again. */
  private static final int MOST_MARKS = Limits.MAX_RECEIPTS / 4;

  /** A larger event goes in parts. */
  private static final int MOST_HELD_BYTES = 4 * MOST_BYTES;

  private static final int MOST_NAMED = 10;
  private static final Duration BUSY_WAIT = Duration.ofSeconds(30);
  private static final long FULL_PAUSE_MS = 500;

  /**
   * What a replay has done.
   *
   * @param events those that were put: each once, however many files have it
   * @param incomplete those of them that lack fragments
   * @param empty the files' other events, which have no fragment and so can't begin in any run
   */
  public record Totals(long files, long events, long incomplete, long empty, long bytes) {}

  private record Put(long event, int subdetector, String type, byte[] value) {}

  private final EvbufClient client;
  private final long run;
  private final ReplaySource source;

  private final Roaring64Bitmap notInFiles = new Roaring64Bitmap();
  private final Roaring64Bitmap closed = new Roaring64Bitmap();
  private final Roaring64Bitmap tooLate = new Roaring64Bitmap();

  private final List<Put> unsent = new ArrayList<>();
  private final List<Long> unmarked = new ArrayList<>();
  private boolean anyPut;
  private boolean sentSinceLook = true;
  private long unsentBytes;
  private long incomplete;
  private long empty;
  private long bytes;

  private Replay(EvbufClient client, long run, ReplaySource source) {
    this.client = client;
    this.run = run;
    this.source = source;
  }

  /**
   * Waits while the busy signal is up or the buffer is full. The client needs the operator's role.
   *
   * @param paths files, or folders to search; all must be of one run, and of the same as in any
   *     earlier replay into this run
   * @throws EvbufException if the run doesn't suit the files, or a put fails; it is {@code UNKNOWN}
   *     if others may have been saved
   * @throws IOException if a file is damaged, in which case events before it may have been put; or,
   *     after all others have been put, if the run may not have taken some events whole
   */
  public static Totals into(EvbufClient client, long run, List<Path> paths)
      throws IOException, InterruptedException {
    return into(client, run, paths, Optional.empty());
  }

  /** The same, but with an identity it passes over the files of every run that has another. */
  public static Totals into(EvbufClient client, long run, List<Path> paths, Optional<Long> identity)
      throws IOException, InterruptedException {
    ReplaySource source = new ReplaySource(paths, identity);
    Replay replay = new Replay(client, run, source);
    try (source) {
      replay.begin(source.files);
      for (var slice = source.nextSlice(); !slice.isEmpty(); slice = source.nextSlice()) {
        replay.put(slice);
      }
    } catch (EvbufException | CompletionException failure) {
      EvbufException cause = EvbufException.of(failure);
      throw replay.anyPut ? cause.after("some events may have been replayed") : cause;
    }
    replay.requireAllTaken(source.events());
    return new Totals(
        source.files.size(),
        source.events() - replay.empty,
        replay.incomplete,
        replay.empty,
        replay.bytes);
  }

  private void put(NavigableSet<Long> slice) throws IOException, InterruptedException {
    for (ArchivedEvent event : source.eventsOf(slice)) {
      add(event);
    }
    send();
  }

  private void requireAllTaken(long events) throws IOException {
    List<String> losses = new ArrayList<>();
    if (!closed.isEmpty()) {
      losses.add(describe(closed, "were marked incomplete before all their fragments were put"));
    }
    if (!tooLate.isEmpty()) {
      losses.add(
          describe(tooLate, "are too old for it to tell whether it has had these fragments"));
    }
    if (!notInFiles.isEmpty()) {
      losses.add(
          describe(
              notInFiles,
              "have fragments that are lacking or damaged in these dumps, and that another node's may have"));
    }
    if (!losses.isEmpty()) {
      throw new IOException(
          "run %d is not known to have all of the %d events: %s. The others were put. For these, replay into a new run"
              .formatted(run, events, String.join("; ", losses)));
    }
  }

  private static String describe(Roaring64Bitmap events, String fate) {
    return "%d, from event %s on, %s (%s%s)"
        .formatted(
            events.getLongCardinality(),
            Long.toUnsignedString(events.first()),
            fate,
            events.stream()
                .limit(MOST_NAMED)
                .mapToObj(Long::toUnsignedString)
                .collect(Collectors.joining(", ")),
            events.getLongCardinality() > MOST_NAMED
                ? " and more, up to " + Long.toUnsignedString(events.last())
                : "");
  }

  private void begin(List<ReplaySource.Entry> files) {
    RunRecord record =
        client
            .admin()
            .map()
            .join()
            .run(run)
            .filter(found -> found.state() == RunRecord.State.OPEN)
            .orElseThrow(() -> invalid("run " + run + " is not open"));
    Provenance.Source from = onlyRunOf(files);
    for (ReplaySource.Entry file : files) {
      if (file.subdetectors() != record.settings().subdetectors()) {
        throw invalid(
            "%s has %d subdetectors, and run %d has %d"
                .formatted(
                    file.path(), file.subdetectors(), run, record.settings().subdetectors()));
      }
    }
    requireTypes(record.settings().types());
    if (from.equals(new Provenance.Source(run, record.provenance().identity()))) {
      throw invalid(
          "the files are of run " + run + " itself, which takes no event twice: open another");
    }
    client.admin().beginReplay(run, from).join();
  }

  private void requireTypes(TriggerTypes ofRun) {
    if (ofRun.exist() && source.types.contains(Optional.empty())) {
      throw invalid("the files' events have no types, and run " + run + " has: open one without");
    }
    List<TriggerType> needed = source.types.stream().flatMap(Optional::stream).toList();
    if (!ofRun.all().containsAll(needed)) {
      throw invalid(
          "run %d lacks types that the files have: open one with %s"
              .formatted(
                  run,
                  needed.stream().map(type -> "--type " + type).collect(Collectors.joining(" "))));
    }
  }

  private static Provenance.Source onlyRunOf(List<ReplaySource.Entry> files) {
    Map<Provenance.Source, Path> sources = new LinkedHashMap<>();
    files.forEach(file -> sources.putIfAbsent(file.source(), file.path()));
    SortedSet<Long> runs = new TreeSet<>();
    sources.keySet().forEach(each -> runs.add(each.run()));
    if (runs.isEmpty()) {
      throw invalid("no file is of a run with that identity");
    } else if (runs.size() > 1) {
      throw invalid(
          "the files are of the runs "
              + runs
              + ", whose event numbers may clash: replay each into a run of its own");
    } else if (sources.size() > 1) {
      throw invalid(
          "the files are of %d different runs with one number: %s. Replay each into a run of its own, with --identity"
              .formatted(
                  sources.size(),
                  sources.entrySet().stream()
                      .map(each -> each.getKey() + ", as in " + each.getValue())
                      .collect(Collectors.joining("; "))));
    }
    return files.get(0).source();
  }

  private static EvbufException invalid(String reason) {
    return new EvbufException(Answer.INVALID, reason);
  }

  private void add(ArchivedEvent event) throws IOException, InterruptedException {
    // Like a trigger, it starts no event while the signal is up, but finishes those begun.
    if (sentSinceLook) {
      send();
      while (client.awaitBusy(run, false, BUSY_WAIT).join().busy()) {
        LOG.info("Waiting for the busy signal to clear");
      }
      sentSinceLook = false;
    }
    for (ArchivedEvent.Part part : event.parts) {
      ArchiveFile file = source.open(part.file());
      for (int subdetector : part.subdetectors().stream().toArray()) {
        byte[] value = file.fragment(part.row(), subdetector);
        unsent.add(
            new Put(
                event.number, subdetector, event.type.map(TriggerType::name).orElse(""), value));
        unsentBytes += value.length;
        if (unsentBytes >= MOST_HELD_BYTES) {
          send();
        }
      }
    }
    if (event.parts.isEmpty()) {
      empty++;
    } else if (!event.isWhole()) {
      unmarked.add(event.number);
    }
    if (event.lacksSavedFragment()) {
      notInFiles.addLong(event.number);
    }
    // Between events, so that a replay that is cut short leaves none half-built if it can help it.
    if (unsentBytes >= MOST_BYTES || unsent.size() >= MOST_PUTS) {
      send();
    }
  }

  private void send() throws InterruptedException {
    do {
      List<Put> puts = List.copyOf(unsent);
      unsent.clear();
      List<CompletableFuture<PutResult>> results =
          puts.stream()
              .map(put -> client.put(run, put.event, put.subdetector, put.type, put.value))
              .toList();
      anyPut |=
          results.stream()
              .map(CompletableFuture::join)
              .anyMatch(result -> result.saved() || result.answer() == Answer.UNKNOWN);
      for (int i = 0; i < puts.size(); i++) {
        settle(puts.get(i), results.get(i).join());
      }
      markThosePut();
      Thread.sleep(unsent.isEmpty() ? 0 : FULL_PAUSE_MS);
    } while (!unsent.isEmpty());
    bytes += unsentBytes;
    unsentBytes = 0;
    sentSinceLook = true;
  }

  /** No filter takes such an event before its mark, and the others may be waiting for its room. */
  private void markThosePut() {
    Set<Long> waiting = unsent.stream().map(Put::event).collect(Collectors.toSet());
    List<Long> due = unmarked.stream().filter(event -> !waiting.contains(event)).toList();
    for (int from = 0; from < due.size(); from += MOST_MARKS) {
      due.stream()
          .skip(from)
          .limit(MOST_MARKS)
          .map(event -> client.admin().markReplayed(run, event))
          .toList()
          .forEach(CompletableFuture::join);
    }
    incomplete += due.size();
    unmarked.retainAll(waiting);
  }

  private void settle(Put put, PutResult result) {
    if (result.answer() == Answer.FULL) {
      unsent.add(put);
    } else if (result.answer() == Answer.FINISHED || result.answer() == Answer.TOO_LATE) {
      tooLate.addLong(put.event);
    } else if (result.answer() == Answer.EVENT_CLOSED) {
      closed.addLong(put.event);
    } else if (!result.saved()) {
      throw new EvbufException(
          result.answer(),
          "subdetector %d of event %s was not saved. %s"
              .formatted(put.subdetector, Long.toUnsignedString(put.event), result.message())
              .strip());
    }
  }
}
