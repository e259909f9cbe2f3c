package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.evbuf.server.node.DataFolder;

/**
 * The capacities of the nodes of a server or a one-machine cluster. They are noted beside its
 * set-up, so that a node whose drive is replaced comes back as large as it was. Each node's folder
 * says where that is, for {@code node resize}.
 *
 * @param dir the folder of the set-up
 * @param firstBytes what the first start gave each node
 */
record NodeCapacities(Path dir, long firstBytes) {
  /** By data folder. */
  record Noted(Map<String, Long> bytes) {}

  /** The set-up that a data folder belongs to, and the path by which it knows that folder. */
  record Home(String dir, String folder) {}

  /** What the node in a folder has, or is to be made with. */
  long bytesOf(Path folder) throws IOException {
    return Files.exists(DataFolder.fileIn(folder))
        ? DataFolder.capacityBytes(folder, firstBytes)
        : Math.max(firstBytes, notedIn(dir).getOrDefault(folder.toString(), 0L));
  }

  /** Before each start of a node, which needs no note and so goes on without one. */
  void note(Path folder) {
    Home home = new Home(dir.toAbsolutePath().toString(), folder.toString());
    try {
      if (!homeFile(folder).read(Home.class).equals(Optional.of(home))) {
        homeFile(folder).write(home);
      }
      if (DataFolder.capacityBytes(folder, 0) > firstBytes) {
        noteAt(home, Files.size(DataFolder.fileIn(folder)), dir);
      }
    } catch (IOException | Failure e) {
      Output.note("the capacity of " + folder + " can't be noted: " + e);
    }
  }

  /** Does nothing for a node that was started by hand, or for a copy of a folder. */
  static void noteResized(Path folder) throws IOException {
    Home home = homeFile(folder).read(Home.class).orElse(null);
    if (home != null
        && Files.exists(Path.of(home.dir))
        && Files.exists(Path.of(home.folder))
        && Files.isSameFile(Path.of(home.folder), folder)) {
      Path data = DataFolder.fileIn(folder);
      noteAt(home, Files.size(data), data);
    }
  }

  /** For a set-up that is made anew. */
  static void forget(Path dir) throws IOException {
    Files.deleteIfExists(fileIn(dir).path());
  }

  /** A server's nodes share the note. It goes to the owner of {@code servicesFile}. */
  private static synchronized void noteAt(Home home, Long bytes, Path servicesFile)
      throws IOException {
    Map<String, Long> noted = new TreeMap<>(notedIn(Path.of(home.dir)));
    if (!bytes.equals(noted.put(home.folder, bytes))) {
      fileIn(Path.of(home.dir)).writeFor(servicesFile, new Noted(noted));
    }
  }

  private static Map<String, Long> notedIn(Path dir) throws IOException {
    try {
      return fileIn(dir).read(Noted.class).map(Noted::bytes).orElse(Map.of());
    } catch (Failure damaged) {
      // Each node's start notes its capacity again.
      Output.note(damaged.getMessage() + ". A replaced drive gets the capacity of the first start");
      return Map.of();
    }
  }

  private static SetupFile fileIn(Path dir) {
    return new SetupFile(dir, "capacities");
  }

  private static SetupFile homeFile(Path folder) {
    return new SetupFile(folder, "home");
  }
}
