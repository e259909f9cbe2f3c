package org.evbuf.monitor;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a cluster's history among those of a folder, whichever seeds its page was started with. */
public final class HistoryFolder {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFolder.class);

  private record Candidate(Path file, boolean sameCluster, long updatedMs) {}

  private HistoryFolder() {}

  /**
   * The latest history of this cluster, or else of one that had a node among these seeds, or else
   * the file for a new one.
   *
   * @param cluster its name, or empty if it doesn't answer
   */
  public static Path fileFor(Path folder, String cluster, List<String> seeds) throws IOException {
    List<Candidate> candidates = new ArrayList<>();
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "history-*.json")) {
        files.forEach(file -> consider(file, cluster, seeds, candidates));
      }
    }
    int name = seeds.stream().sorted().toList().hashCode();
    return candidates.stream()
        .max(Comparator.comparing(Candidate::sameCluster).thenComparingLong(Candidate::updatedMs))
        .map(Candidate::file)
        .orElse(folder.resolve("history-%08x.json".formatted(name)));
  }

  private static void consider(
      Path file, String cluster, List<String> seeds, List<Candidate> candidates) {
    try {
      ConditionHistory.State state = HistoryFile.read(file);
      boolean sameCluster = !cluster.isEmpty() && cluster.equals(state.costs.cluster);
      if (sameCluster || !Collections.disjoint(seeds, state.nodes)) {
        candidates.add(new Candidate(file, sameCluster, state.updatedMs));
      }
    } catch (IOException unreadable) {
      LOG.warn("{}", unreadable.getMessage());
    }
  }
}
