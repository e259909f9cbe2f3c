package org.evbuf.archive;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockLedger;

/**
 * The {@link FileNote notes} of the blocks that have no manifest yet, a folder for each. Archivers
 * share them, and any finishes what another began: a folder is sealed by a rename, which also names
 * its manifest, and is renamed again before it is removed.
 */
final class BlockNotes {
  private static final Pattern NAME = Pattern.compile("(\\d+)-(\\d+)(-[-0-9a-f]+)?");
  private static final String DONE = ".done";

  /** {@code seal} is empty while notes may be added. */
  record Pending(long run, long block, String seal) {}

  private final ArchiveFolder folder;
  private final Path all;

  BlockNotes(ArchiveFolder folder) {
    this.folder = folder;
    all = folder.resolve(Path.of(".blocks"));
  }

  void add(long run, long block, FileNote note) throws IOException {
    folder.add(
        pathOf(new Pending(run, block, "")).resolve(UUID.randomUUID() + ".note"), contentOf(note));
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
   * Replaces the notes of a block whose events have all been archived, and returns the manifest's
   * name.
   */
  Path turnIntoManifest(Pending notes, Optional<BlockLedger> ledger) throws IOException {
    Pending sealed = notes;
    if (notes.seal.isEmpty()) {
      sealed = new Pending(notes.run, notes.block, "-" + UUID.randomUUID());
      Files.move(pathOf(notes), pathOf(sealed), StandardCopyOption.ATOMIC_MOVE);
    }
    List<FileNote> files = new ArrayList<>();
    for (Path note : list(pathOf(sealed))) {
      files.add(Manifest.JSON.readValue(Files.readAllBytes(note), FileNote.class));
    }
    Path name =
        Path.of(
            "run-" + notes.run,
            Manifest.FOLDER,
            "block-" + Long.toUnsignedString(notes.block) + sealed.seal + ".json");
    if (!files.isEmpty()) {
      folder.deliver(name, contentOf(Manifest.of(notes.run, notes.block, ledger, files)));
    }
    remove(
        Files.move(pathOf(sealed), Path.of(pathOf(sealed) + DONE), StandardCopyOption.ATOMIC_MOVE));
    return name;
  }

  private Path pathOf(Pending notes) {
    return all.resolve(notes.run + "-" + Long.toUnsignedString(notes.block) + notes.seal);
  }

  private static ArchiveFolder.Content contentOf(Object value) {
    return (channel, draft) ->
        Channels.newOutputStream(channel)
            .write(Manifest.JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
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
