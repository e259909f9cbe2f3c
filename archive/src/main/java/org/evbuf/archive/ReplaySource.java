package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.TriggerType;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * The events of a replay's files, in slices of rising numbers. A run takes its events only roughly
 * in order, and the files of its streams and archivers all overlap.
 */
final class ReplaySource implements AutoCloseable {
  private static final int SLICE_EVENTS = 4096;

  /** One for each replica that an event may have been dumped from. */
  private static final int MOST_OPEN_FILES = 5;

  /** What is known of a file without opening it again. */
  record Entry(
      Path path, Provenance.Source source, int subdetectors, long firstEvent, long lastEvent) {}

  final List<Entry> files = new ArrayList<>();

  /** Those of all the events. None stands for the events of a run without types. */
  final Set<Optional<TriggerType>> types = new LinkedHashSet<>();

  private final Roaring64Bitmap events = new Roaring64Bitmap();
  private final Roaring64Bitmap repeated = new Roaring64Bitmap();
  private final Map<Path, ArchiveFile> opened = new LinkedHashMap<>();
  private final LongIterator unsliced;

  ReplaySource(List<Path> paths) throws IOException {
    this(paths, Optional.empty());
  }

  /**
   * Opens each file once, so that a damaged table shows before anything is put.
   *
   * @param identity that of the only run whose files count, if any
   */
  ReplaySource(List<Path> paths, Optional<Long> identity) throws IOException {
    for (Path path : filesIn(paths)) {
      try (ArchiveFile file = ArchiveFile.open(path)) {
        if (identity.orElse(file.runIdentity) != file.runIdentity) {
          continue;
        }
        for (int row = 0; row < file.events; row++) {
          (events.contains(file.event(row)) ? repeated : events).addLong(file.event(row));
          types.add(file.type(row));
        }
        files.add(
            new Entry(
                path,
                new Provenance.Source(file.run, file.runIdentity),
                file.subdetectors,
                file.event(0),
                file.event(file.events - 1)));
      }
    }
    unsliced = events.getLongIterator();
  }

  private static SortedSet<Path> filesIn(List<Path> paths) throws IOException {
    SortedSet<Path> files = new TreeSet<>();
    for (Path path : paths) {
      files.addAll(Files.isRegularFile(path) ? List.of(path) : filesIn(path));
    }
    return files;
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    ArchiveListing listing = ArchiveListing.of(new Volumes(folder));
    if (!listing.unread().isEmpty()) {
      throw listing.unread().values().iterator().next();
    }
    List<Path> found =
        listing.files().stream()
            .map(paths -> paths.get(0))
            .filter(file -> !Manifest.isAt(file))
            .toList();
    if (found.isEmpty()) {
      throw new NoSuchFileException(folder.toString(), null, "there is no .h5 file here");
    }
    return found;
  }

  /** Each counts once, however many files have it. */
  long events() {
    return events.getLongCardinality();
  }

  /** Empty after the last. */
  NavigableSet<Long> nextSlice() {
    NavigableSet<Long> slice = new TreeSet<>(Long::compareUnsigned);
    while (slice.size() < SLICE_EVENTS && unsliced.hasNext()) {
      slice.add(unsliced.next());
    }
    return slice;
  }

  /** In the order in which they are best read: file by file. */
  List<ArchivedEvent> eventsOf(NavigableSet<Long> slice) throws IOException {
    Map<Long, ArchivedEvent> found = new TreeMap<>(Long::compareUnsigned);
    for (Entry entry : files) {
      if (slice.subSet(entry.firstEvent, true, entry.lastEvent, true).isEmpty()) {
        continue;
      }
      ArchiveFile file = open(entry.path);
      for (int row = 0; row < file.events; row++) {
        if (slice.contains(file.event(row))) {
          Optional<TriggerType> type = file.type(row);
          found
              .computeIfAbsent(
                  file.event(row),
                  event ->
                      new ArchivedEvent(event, type, file.subdetectors, repeated.contains(event)))
              .add(file, row);
        }
      }
    }
    return found.values().stream()
        .sorted(
            Comparator.comparing(
                event -> event.parts.isEmpty() ? Path.of("") : event.parts.get(0).file()))
        .toList();
  }

  /** The file stays open until the next call, at least. */
  ArchiveFile open(Path path) throws IOException {
    ArchiveFile file = opened.remove(path);
    if (file == null) {
      file = ArchiveFile.open(path);
    }
    opened.put(path, file);
    if (opened.size() > MOST_OPEN_FILES) {
      Iterator<ArchiveFile> oldest = opened.values().iterator();
      oldest.next().close();
      oldest.remove();
    }
    return file;
  }

  @Override
  public void close() {
    opened.values().forEach(ArchiveFile::close);
  }
}
