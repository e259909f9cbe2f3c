package org.evbuf.bench.record;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Share;

/**
 * The records of a benchmark, and their files: one for each share and one for each node process, in
 * gzipped Smile.
 *
 * @param nodeUsage the samples of each node process
 */
public record History(List<ShareRecord> shares, List<UsageLog> nodeUsage) {
  private static final String SHARE_SUFFIX = ".share";
  private static final String USAGE_SUFFIX = ".usage";
  private static final int FORMAT_VERSION = 6;
  private static final ObjectMapper SMILE =
      new SmileMapper()
          .enable(SerializationFeature.WRITE_ENUMS_USING_INDEX)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  /** Checks that the shares are all those of one benchmark, and puts them in order. */
  public History {
    if (shares.isEmpty()) {
      throw new BenchException("found no share's record (*" + SHARE_SUFFIX + ")");
    }
    shares =
        shares.stream().sorted(Comparator.comparingInt(record -> record.share().index())).toList();
    ShareRecord first = shares.get(0);
    List<Integer> absent =
        IntStream.range(0, first.share().count())
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    for (ShareRecord record : shares) {
      Integer index = record.share().index();
      if (record.startEpochMs() != first.startEpochMs()
          || record.share().count() != first.share().count()
          || !record.workload().equals(first.workload())) {
        throw new BenchException(
            "the records of shares "
                + first.share().index()
                + " and "
                + index
                + " differ in their start, workload or number of shares");
      } else if (!absent.remove(index)) {
        throw new BenchException("found two records of share " + index);
      }
    }
    if (!absent.isEmpty()) {
      throw new BenchException("the records of shares " + absent + " are missing");
    }
  }

  /** Share 0's record. */
  public ShareRecord leader() {
    return shares.get(0);
  }

  /** What each share recorded of the run at this place in the workload. */
  public List<RunHistory> ofRun(int place) {
    return shares.stream().map(share -> share.runs().get(place)).toList();
  }

  /**
   * The most by which two shares' clocks differed. Clocks drift at a steady rate, so that was at
   * the first check or the last.
   */
  public long clockErrorUs() {
    List<ShareRecord.Clock> clocks = shares.stream().map(ShareRecord::clock).toList();
    long errorUs = clocks.stream().mapToLong(ShareRecord.Clock::leastErrorUs).max().orElseThrow();
    return IntStream.range(0, leader().clock().checks().size())
        .mapToObj(round -> clocks.stream().map(clock -> clock.checks().get(round)).toList())
        .flatMapToLong(checks -> ClockCheck.spreadUs(checks).stream())
        .reduce(errorUs, Math::max);
  }

  public boolean endedIn(ShareRecord.Ending ending) {
    return shares.stream().anyMatch(share -> share.ending() == ending);
  }

  public long count(Totals.Count count) {
    return shares.stream().mapToLong(share -> share.totals().count(count)).sum();
  }

  /** Reads these files, and the records anywhere under these folders. */
  public static History read(List<Path> places) throws IOException {
    List<ShareRecord> shares = new ArrayList<>();
    List<UsageLog> usage = new ArrayList<>();
    for (Path place : places) {
      if (!Files.exists(place)) {
        throw new BenchException("there is no file or folder " + place);
      }
      try (Stream<Path> files = Files.walk(place)) {
        for (Path file : files.toList()) {
          try {
            if (file.toString().endsWith(SHARE_SUFFIX)) {
              shares.add(readShare(file));
            } else if (file.toString().endsWith(USAGE_SUFFIX)) {
              usage.add(readFile(file, UsageLog.class));
            }
          } catch (IOException e) {
            throw new BenchException("can't read " + file + ": " + e.getMessage(), e);
          }
        }
      }
    }
    return new History(shares, usage);
  }

  /** Together they take less room than the shares' own files. */
  public void write(Path folder) throws IOException {
    List<List<RunHistory>> runs =
        IntStream.range(0, leader().runs().size())
            .mapToObj(this::ofRun)
            .map(RunHistory::pooled)
            .toList();
    write(
        folder,
        shares.stream()
            .map(
                share ->
                    share.withRuns(
                        runs.stream().map(run -> run.get(share.share().index())).toList()))
            .toList(),
        nodeUsage);
  }

  /** Writes records as they are, though some may be missing. */
  public static void write(Path folder, List<ShareRecord> shares, List<UsageLog> nodeUsage)
      throws IOException {
    try {
      shares.parallelStream().forEach(share -> writeUnchecked(folder, share));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    for (int process = 0; process < nodeUsage.size(); process++) {
      writeUsage(folder, "process-" + process, nodeUsage.get(process));
    }
  }

  private static void writeUnchecked(Path folder, ShareRecord share) {
    try {
      writeShare(folder, share);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Path fileOf(Path folder, Share share) {
    return folder.resolve(share.index() + "-of-" + share.count() + SHARE_SUFFIX);
  }

  /** Returns the file. */
  public static Path writeShare(Path folder, ShareRecord record) throws IOException {
    return writeFile(fileOf(folder, record.share()), record);
  }

  public static void writeUsage(Path folder, String name, UsageLog log) throws IOException {
    writeFile(folder.resolve(name + USAGE_SUFFIX), log);
  }

  private static Path writeFile(Path file, Object record) throws IOException {
    Path partial = file.resolveSibling(file.getFileName() + ".partial");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(partial), 1 << 16)) {
      out.write(FORMAT_VERSION);
      SMILE.writeValue(out, record);
    }
    return Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
  }

  public static ShareRecord readShare(Path file) throws IOException {
    return readFile(file, ShareRecord.class);
  }

  /** From the bytes of its file. */
  public static ShareRecord readShare(byte[] bytes) throws IOException {
    return read(bytes, ShareRecord.class);
  }

  private static <T> T readFile(Path file, Class<T> type) throws IOException {
    return read(Files.readAllBytes(file), type);
  }

  private static <T> T read(byte[] bytes, Class<T> type) throws IOException {
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes), 1 << 16)) {
      int version = in.read();
      if (version != FORMAT_VERSION) {
        throw new IOException("its format is " + version + ", not " + FORMAT_VERSION);
      }
      return SMILE.readValue(in, type);
    }
  }
}
