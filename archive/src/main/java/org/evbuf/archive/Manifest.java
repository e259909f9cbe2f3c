package org.evbuf.archive;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Description;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * A final block's ledger, and the files of it that one folder got.
 *
 * @param runIdentity that of all its files; manifests from before 0.17.0 have none
 * @param complete whether the ledger is final and unsalvaged, and these files have all the events
 *     that it counts, in every stream
 * @param ledger as {@link BlockLedger#fields}, or empty if the buffer had forgotten it
 */
record Manifest(
    long run,
    @JsonProperty("run_identity") @Nullable String runIdentity,
    @JsonInclude(NON_EMPTY) @Nullable Map<String, String> labels,
    @JsonInclude(NON_EMPTY) @JsonProperty("subdetector_names") @Nullable List<String> names,
    BigInteger block,
    boolean complete,
    Map<String, Object> ledger,
    List<Listed> files) {
  static final String FOLDER = "_manifests";
  static final ObjectMapper JSON = new ObjectMapper();

  record Listed(String path, String stream, long events, long bytes, String sha256) {}

  /** The notes are of one run, and there is at least one. */
  static Manifest of(
      long run,
      long block,
      Optional<BlockLedger> ledger,
      Description description,
      List<FileNote> notes) {
    Map<String, Roaring64Bitmap> events = new TreeMap<>();
    for (FileNote note : notes) {
      note.events()
          .forEach(events.computeIfAbsent(note.stream(), first -> new Roaring64Bitmap())::addLong);
    }
    List<BlockCounts.StreamCount> streams =
        events.entrySet().stream()
            .map(
                each ->
                    new BlockCounts.StreamCount(
                        each.getKey(), each.getValue().getLongCardinality()))
            .toList();
    return new Manifest(
        run,
        notes.get(0).runIdentity(),
        description.labels(),
        description.names(),
        new BigInteger(Long.toUnsignedString(block)),
        ledger
            .filter(known -> known.isFinal() && !known.salvaged())
            .filter(known -> known.counts().hasStreams(streams))
            .isPresent(),
        ledger.map(BlockLedger::fields).orElse(Map.of()),
        notes.stream()
            .sorted(Comparator.comparing(FileNote::path))
            .map(
                note ->
                    new Listed(
                        note.path(),
                        note.stream(),
                        note.events().size(),
                        note.bytes(),
                        note.sha256()))
            .toList());
  }

  static boolean isAt(Path file) {
    return Leaving.nameOf(file).endsWith(".json") && file.resolveSibling("").endsWith(FOLDER);
  }

  static Manifest read(Path file) throws IOException {
    return JSON.readValue(Files.readAllBytes(file), Manifest.class);
  }

  /**
   * Whether any file that it lists is still in the run's folder.
   *
   * @throws IOException if one may be there, out of sight
   */
  boolean hasFilesIn(Path runFolder, Volumes volumes) throws IOException {
    Map<Path, Set<String>> namesByFolder = new TreeMap<>();
    for (Listed file : files) {
      namesByFolder
          .computeIfAbsent(runFolder.resolve(file.stream), first -> new HashSet<>())
          .add(Leaving.nameOf(Path.of(file.path)));
    }
    for (Map.Entry<Path, Set<String>> folder : namesByFolder.entrySet()) {
      volumes.require(folder.getKey());
      // A listing may miss a file that another mover renames meanwhile, so it takes two.
      for (int look = 0; look < 2 && !Files.notExists(folder.getKey()); look++) {
        try (Stream<Path> present = Files.list(folder.getKey())) {
          if (present.map(Leaving::nameOf).anyMatch(folder.getValue()::contains)) {
            return true;
          }
        }
      }
      // Its volume may have gone meanwhile.
      volumes.require(folder.getKey());
    }
    return false;
  }
}
