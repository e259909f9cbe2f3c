package org.evbuf.audit.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.jhdf.HdfFile;
import java.io.IOException;
import java.lang.reflect.Array;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Filed;
import org.evbuf.audit.history.FeatureEntry.Manifest;
import org.evbuf.audit.history.FeatureEntry.ManifestArrived;
import org.evbuf.audit.history.History;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Value;

/**
 * Reads the files and manifests that archivers have shipped or moved, as the manual describes them.
 */
public record RemoteStorage(Path spool, Path folder) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A command for {@code --ship} that sometimes fails, and is sometimes killed midway. */
  public String unreliableCommand() {
    return """
        [ $((RANDOM %% 60)) != 0 ]
        install -D {file} '%1$s'/{name}.$$
        [ $((RANDOM %% 60)) != 0 ] || kill -KILL $$
        mv '%1$s'/{name}.$$ '%1$s'/{name}
        """
        .formatted(folder);
  }

  static boolean awaitsManifests(Path spool, long run) {
    String[] notes = spool.resolve(".blocks").toFile().list();
    return notes != null && Stream.of(notes).anyMatch(name -> name.startsWith(run + "-"));
  }

  Path folderOf(long run) {
    return folder.resolve("run-" + run);
  }

  /** Looks for the files of each manifest that is not yet among those seen, and adds it to them. */
  List<FeatureEntry> arrivals(Set<Path> seen) {
    List<FeatureEntry> found = new ArrayList<>();
    for (Path run : entriesOf(folder, "run-\\d+")) {
      for (Path file : entriesOf(run.resolve("_manifests"), ".*\\.json")) {
        if (seen.add(file)) {
          found.add(arrival(Long.parseLong(run.toFile().getName().substring(4)), file));
        }
      }
    }
    return found;
  }

  private ManifestArrived arrival(long run, Path file) {
    try {
      Manifest manifest = readManifest(run, file);
      return new ManifestArrived(
          run,
          manifest.block(),
          manifest.sha256ByPath().keySet().stream()
              .filter(path -> Files.notExists(folder.resolve(path)))
              .toList());
    } catch (IOException e) {
      throw new IllegalStateException("can't read " + file, e);
    }
  }

  private static List<Path> entriesOf(Path parent, String pattern) {
    return Stream.ofNullable(parent.toFile().list())
        .flatMap(Stream::of)
        .filter(name -> name.matches(pattern))
        .map(parent::resolve)
        .toList();
  }

  /** A file that was {@code shipped} arrived before its events were deleted, unlike a moved one. */
  List<FeatureEntry> read(long run, History clock, boolean shipped) {
    Path root = folderOf(run);
    List<FeatureEntry> found = new ArrayList<>();
    try (Stream<Path> files = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
      for (Path file : files.toList()) {
        if (file.toString().endsWith(".h5")) {
          long nowUs = clock.nowUs();
          long ageMs = System.currentTimeMillis() - Files.getLastModifiedTime(file).toMillis();
          found.add(readFile(clock.since(shipped ? nowUs - 1000 * ageMs : 0), run, file));
        } else if (file.toString().endsWith(".json")) {
          found.add(readManifest(run, file));
        }
      }
    } catch (IOException | NoSuchAlgorithmException e) {
      throw new IllegalStateException("can't read " + root, e);
    }
    return found;
  }

  private static Manifest readManifest(long run, Path file) throws IOException {
    JsonNode json = JSON.readTree(file.toFile());
    Map<String, String> hashes = new TreeMap<>();
    json.path("files")
        .forEach(each -> hashes.put(each.path("path").asText(), each.path("sha256").asText()));
    return new Manifest(
        run, json.path("block").asLong(), json.path("complete").asBoolean(), hashes);
  }

  private Filed readFile(Interval when, long run, Path file)
      throws IOException, NoSuchAlgorithmException {
    byte[] hash = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file));
    Path name = folder.relativize(file);
    try (HdfFile hdf = new HdfFile(file)) {
      return new Filed(
          when,
          run,
          name.toString(),
          name.getName(1).toString(),
          HexFormat.of().formatHex(hash),
          rows(run, hdf));
    }
  }

  private static List<Filed.Row> rows(long run, HdfFile hdf) {
    long[] events = numbers(hdf, "event");
    long[] states = numbers(hdf, "state");
    List<byte[]> fragments = slices(hdf, "");
    List<byte[]> results = slices(hdf, "result_");
    int width = states.length / events.length;
    List<Filed.Row> rows = new ArrayList<>();
    for (int row = 0; row < events.length; row++) {
      Event event = new Event(run, events[row]);
      int first = row * width;
      List<Value> values =
          IntStream.range(0, width)
              .filter(each -> states[first + each] == 0)
              .mapToObj(each -> Value.of(event.key(each), fragments.get(first + each)))
              .toList();
      rows.add(new Filed.Row(event, new String(results.get(row), UTF_8), values));
    }
    return rows;
  }

  private static List<byte[]> slices(HdfFile hdf, String prefix) {
    long[] data = numbers(hdf, prefix + "data");
    long[] offsets = numbers(hdf, prefix + "offset");
    long[] lengths = numbers(hdf, prefix + "length");
    List<byte[]> slices = new ArrayList<>();
    for (int i = 0; i < offsets.length; i++) {
      byte[] slice = new byte[(int) lengths[i]];
      for (int at = 0; at < slice.length; at++) {
        slice[at] = (byte) data[(int) offsets[i] + at];
      }
      slices.add(slice);
    }
    return slices;
  }

  private static long[] numbers(HdfFile hdf, String dataset) {
    Object array = hdf.getDatasetByPath(dataset).getDataFlat();
    return IntStream.range(0, Array.getLength(array))
        .mapToLong(i -> ((Number) Array.get(array, i)).longValue())
        .toArray();
  }
}
