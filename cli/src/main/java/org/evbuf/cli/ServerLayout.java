package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.server.node.DataFolder;

/**
 * A server's nodes, which are dealt to its drives in turn.
 *
 * @param capacityBytes of all together
 */
record ServerLayout(List<String> drives, int nodes, long capacityBytes) {
  /** More would share more pauses and crashes, and have little compiling left to save. */
  private static final int CORES_PER_PROCESS = 4;

  long nodeBytes() {
    return capacityBytes / nodes;
  }

  /** By node number. */
  List<Path> folders() {
    return IntStream.range(0, nodes)
        .mapToObj(node -> Path.of(drives.get(node % drives.size()), "node" + node))
        .toList();
  }

  /**
   * The numbers of the nodes that share each process, and so its compiled code. They have one
   * drive, since a drive that hangs can keep a process from ending. See
   * journal/decisions/a-node-a-core.md.
   */
  List<List<Integer>> processes(int cores) {
    int most = Math.max(1, CORES_PER_PROCESS * Math.min(nodes, cores) / cores);
    int count = drives.size() * -Math.floorDiv(-nodes / drives.size(), most);
    return IntStream.range(0, count)
        .mapToObj(
            first -> IntStream.iterate(first, n -> n < nodes, n -> n + count).boxed().toList())
        .toList();
  }

  /** That of the nodes whose data is on these drives, as after the system's disk was replaced. */
  static Optional<ServerLayout> foundOn(List<String> drives) throws IOException {
    Set<Path> found = new HashSet<>();
    for (String drive : drives) {
      try (Stream<Path> folders = Files.list(Path.of(drive))) {
        folders
            .filter(folder -> Files.isRegularFile(DataFolder.fileIn(folder)))
            .forEach(found::add);
      }
    }
    long bytes = 0;
    for (Path folder : found) {
      bytes += DataFolder.madeBytes(folder, Files.size(DataFolder.fileIn(folder)));
    }
    int nodes = found.size() + Math.floorMod(-found.size(), drives.size());
    ServerLayout layout = new ServerLayout(drives, nodes, bytes);
    if (!found.containsAll(layout.folders())) {
      throw new Failure(
          "there is data in %s, but a server's nodes would be in %s. Mount all its drives and name them in their order, or rename the folders"
              .formatted(found.stream().sorted().toList(), layout.folders()));
    }
    return found.isEmpty() ? Optional.empty() : Optional.of(layout);
  }
}
