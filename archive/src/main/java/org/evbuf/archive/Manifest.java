package org.evbuf.archive;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * A final block's ledger, and the files of it that one folder got.
 *
 * @param complete whether these files have all the events that the ledger counts, in every stream
 * @param ledger as {@link BlockLedger#fields}, or empty if the buffer had forgotten it
 */
record Manifest(
    long run, BigInteger block, boolean complete, Map<String, Object> ledger, List<Listed> files) {
  static final String FOLDER = "_manifests";
  static final ObjectMapper JSON = new ObjectMapper();

  record Listed(String path, String stream, long events, long bytes, String sha256) {}

  static Manifest of(long run, long block, Optional<BlockLedger> ledger, List<FileNote> notes) {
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
        new BigInteger(Long.toUnsignedString(block)),
        ledger.filter(known -> known.counts().streams().equals(streams)).isPresent(),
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
    return file.toString().endsWith(".json") && file.resolveSibling("").endsWith(FOLDER);
  }

  /** Whether any file that the manifest lists is still in its archive. */
  static boolean hasFilesBeside(Path manifest) throws IOException {
    Path root = manifest.resolveSibling("../..").normalize();
    return JSON.readValue(Files.readAllBytes(manifest), Manifest.class).files.stream()
        .anyMatch(file -> Files.exists(root.resolve(file.path)));
  }
}
