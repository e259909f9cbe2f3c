package org.evbuf.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Provenance;

/**
 * The {@link FileNote notes} of the blocks that have no manifest yet, a folder for each. Archivers
 * share them, and any finishes what another began: a folder is sealed by a rename, which also names
 * its manifest, and is renamed again before it is removed.
 */
final class BlockNotes {
  static final String FOLDER = ".blocks";

  /** Several of an archiver's passes. */
  private static final int ATTENDED_WITHIN_MS = 5_000;

  private static final int POLL_MS = 100;
  private static final Pattern NAME = Pattern.compile("(\\d+)-(\\d+)(-[-0-9a-f]+)?");
  private static final String LOCK = "lock";
  private static final String DONE = ".done";

  /** {@code seal} is empty while notes may be added. */
  record Pending(long run, long block, String seal) {}

  /**
   * Whose a ledger is.
   *
   * @param origin see {@link FileNote#originOf}
   */
  record LedgerOrigin(String origin, long runIdentity, Description description) {
    /** What ends the name of the file's manifest: nothing if the ledger counts its events. */
    private String suffixFor(FileNote file) {
      long its = Provenance.identityNamed(file.runIdentity());
      return file.isFrom(origin) && its == runIdentity ? "" : "-" + Long.toHexString(its);
    }
  }

  private final ArchiveFolder folder;
  private final Path all;

  BlockNotes(ArchiveFolder folder) {
    this.folder = folder;
    all = folder.resolve(Path.of(FOLDER));
  }

  ArchiveFolder.Note noteOf(long run, long block, FileNote note) {
    return new ArchiveFolder.Note(
        pathOf(new Pending(run, block, "")).resolve(UUID.randomUUID() + ".note"), contentOf(note));
  }

  /**
   * Shows that an archiver will turn the pending notes into manifests, by changing their folder.
   */
  void attend() throws IOException {
    Files.delete(Files.createTempFile(all, "attended", ""));
  }

  /** The blocks that have notes, if no archiver attends to them for some seconds. */
  static List<String> unattended(Path all, LongPredicate runs)
      throws IOException, InterruptedException {
    FileTime before = Files.getLastModifiedTime(all);
    List<String> blocks =
        list(all).stream()
            .map(each -> NAME.matcher(String.valueOf(each.getFileName())))
            .filter(name -> name.matches() && runs.test(Long.parseLong(name.group(1))))
            .map(name -> "block %s of run %s".formatted(name.group(2), name.group(1)))
            .distinct()
            .sorted()
            .toList();
    for (int ms = 0; ms < ATTENDED_WITHIN_MS && !blocks.isEmpty(); ms += POLL_MS) {
      Thread.sleep(POLL_MS);
      if (!Files.getLastModifiedTime(all).equals(before)) {
        return List.of();
      }
    }
    return blocks;
  }

  /** The lowest blocks come first. */
  List<Pending> pending() throws IOException {
    List<Pending> found = new ArrayList<>();
    for (Path each : Files.isDirectory(all) ? list(all) : List.<Path>of()) {
      Matcher name = NAME.matcher(String.valueOf(each.getFileName()));
      if (name.matches()) {
        found.add(
            new Pending(
                Long.parseLong(name.group(1)),
                Long.parseUnsignedLong(name.group(2)),
                Objects.requireNonNullElse(name.group(3), "")));
      } else if (each.toString().endsWith(DONE)) {
        remove(each);
      }
    }
    found.sort((one, other) -> Long.compareUnsigned(one.block, other.block));
    return found;
  }

  /**
   * Replaces the notes of a block whose events have all been archived, and returns the manifests'
   * names: none if another archiver is at it. Files of another run or origin than the ledger's get
   * one of their own, without a ledger.
   */
  List<Path> turnIntoManifests(Pending notes, Optional<BlockLedger> ledger, LedgerOrigin origin)
      throws IOException {
    Pending sealed = notes;
    if (notes.seal.isEmpty()) {
      sealed = new Pending(notes.run, notes.block, "-" + UUID.randomUUID());
      Files.move(pathOf(notes), pathOf(sealed), StandardCopyOption.ATOMIC_MOVE);
    }
    List<FileNote> files = new ArrayList<>();
    for (Path note : list(pathOf(sealed))) {
      if (!note.endsWith(LOCK)) {
        files.add(Manifest.JSON.readValue(Files.readAllBytes(note), FileNote.class));
      }
    }
    Path done = Path.of(pathOf(sealed) + DONE);
    List<Path> names;
    // Two uploads to one name could spoil each other.
    Path lock = pathOf(sealed).resolve(LOCK);
    try (FileChannel channel =
        FileChannel.open(lock, Set.of(CREATE, WRITE), Access.within(all).ofFile())) {
      if (!Leaving.tryLock(channel, false) || !Files.exists(lock)) {
        return List.of();
      }
      names = deliver(sealed, files, ledger, origin);
      Files.move(pathOf(sealed), done, StandardCopyOption.ATOMIC_MOVE);
    }
    // NFS removes no folder with an open file.
    remove(done);
    return names;
  }

  private List<Path> deliver(
      Pending sealed, List<FileNote> files, Optional<BlockLedger> ledger, LedgerOrigin origin)
      throws IOException {
    Map<String, List<FileNote>> bySuffix =
        files.stream().collect(groupingBy(origin::suffixFor, TreeMap::new, toList()));
    List<Path> names = new ArrayList<>();
    for (Map.Entry<String, List<FileNote>> part : bySuffix.entrySet()) {
      Optional<BlockLedger> own = ledger.filter(any -> part.getKey().isEmpty());
      Description description = part.getKey().isEmpty() ? origin.description : Description.NONE;
      names.add(
          deliver(
              Manifest.of(sealed.run, sealed.block, own, description, part.getValue()),
              sealed.seal + part.getKey()));
    }
    return names;
  }

  private Path deliver(Manifest manifest, String seal) throws IOException {
    Path name =
        Path.of(
            "run-" + manifest.run(), Manifest.FOLDER, "block-" + manifest.block() + seal + ".json");
    if (folder.ships() && manifest.hasFilesIn(folder.resolve(name.getName(0)), folder.volumes())) {
      // An archiver that didn't ship has left them, and a mover will take it after them.
      name = folder.resolve(name);
      folder.add(name, contentOf(manifest));
    } else {
      folder.deliver(name, contentOf(manifest));
    }
    return name;
  }

  private Path pathOf(Pending notes) {
    return all.resolve(notes.run + "-" + Long.toUnsignedString(notes.block) + notes.seal);
  }

  private static ArchiveFolder.Content contentOf(Object value) {
    return draft ->
        draft.write(Manifest.JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
  }

  private static void remove(Path notes) throws IOException {
    for (Path note : list(notes)) {
      Files.deleteIfExists(note);
    }
    Files.deleteIfExists(notes);
  }

  private static List<Path> list(Path parent) throws IOException {
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.toList();
    }
  }
}
