package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What an archive's folder holds, through links and mounts.
 *
 * @param files for each file of events and each manifest, all the paths that lead to it. Some may
 *     be {@link Leaving}
 * @param unread the places that may hold more
 * @param folders all that were searched
 */
record ArchiveListing(
    Collection<List<Path>> files, Map<Path, IOException> unread, Set<Path> folders) {
  static ArchiveListing of(Volumes volumes) throws IOException {
    Walk walk = new Walk(volumes);
    Files.walkFileTree(
        volumes.given(), Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, walk);
    return new ArchiveListing(walk.files.values(), walk.unread, walk.folders);
  }

  private record Identity(Object folder, Path name) {
    static Identity of(Path file) throws IOException {
      Path real = file.toRealPath();
      Path folder = real.resolveSibling("");
      return new Identity(
          Files.readAttributes(folder, BasicFileAttributes.class).fileKey(),
          folder.relativize(real));
    }
  }

  private static final class Walk extends SimpleFileVisitor<Path> {
    /** They hold no archive's files, and the last is closed to all but root. */
    private static final List<String> SKIPPED =
        List.of(
            ArchiveFolder.PARTIAL,
            BlockNotes.FOLDER,
            VolumeMarker.FOLDER,
            FolderRegister.FOLDER,
            "lost+found");

    final Map<Identity, List<Path>> files = new LinkedHashMap<>();
    final Map<Path, IOException> unread = new TreeMap<>();
    final Set<Path> folders = new HashSet<>();
    private final Volumes volumes;
    private final Path realRoot;

    Walk(Volumes volumes) throws IOException {
      realRoot = Volumes.realPath(volumes.given());
      this.volumes = volumes;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
      if (isSkipped(folder)) {
        return FileVisitResult.SKIP_SUBTREE;
      }
      try {
        Volumes.Place place = volumes.require(folder);
        if (folder.equals(volumes.given()) || place.folder().equals(place.top())) {
          Volumes.vanishedBelow(place).forEach(point -> check(folder.resolve(point)));
        }
        folders.add(folder);
        return FileVisitResult.CONTINUE;
      } catch (IOException failure) {
        visitFileFailed(folder, failure);
        return FileVisitResult.SKIP_SUBTREE;
      }
    }

    private void check(Path folder) {
      try {
        volumes.require(folder);
      } catch (IOException failure) {
        visitFileFailed(folder, failure);
      }
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
      try {
        boolean wanted =
            attributes.isSymbolicLink()
                ? !namesItsNeighbour(file)
                : Leaving.nameOf(file).endsWith(".h5") || Manifest.isAt(file);
        if (wanted) {
          // This fails for a link that leads nowhere, as its volume may be away.
          Path real = Volumes.realPath(file);
          List<Path> paths = files.computeIfAbsent(Identity.of(real), first -> new ArrayList<>());
          // A link may lead elsewhere by the time that the file is used.
          if (paths.isEmpty() && real.startsWith(realRoot)) {
            paths.add(volumes.given().resolve(realRoot.relativize(real)));
          }
          if (!paths.contains(file)) {
            paths.add(file);
          }
        }
        return FileVisitResult.CONTINUE;
      } catch (IOException failure) {
        return visitFileFailed(file, failure);
      }
    }

    /** Such as a link to the latest run. It hides nothing that the walk doesn't meet anyway. */
    private static boolean namesItsNeighbour(Path link) throws IOException {
      Path folder = link.toAbsolutePath().resolveSibling("");
      Path targets = folder.resolve(Files.readSymbolicLink(link)).resolveSibling("");
      return Files.exists(targets) && Files.isSameFile(folder, targets);
    }

    private static boolean isSkipped(Path folder) {
      return SKIPPED.stream().anyMatch(folder::endsWith);
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) {
      if (!(failure instanceof FileSystemLoopException) && !isSkipped(file)) {
        unread.put(file, failure);
      }
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult postVisitDirectory(Path folder, IOException failure) {
      return failure == null ? FileVisitResult.CONTINUE : visitFileFailed(folder, failure);
    }
  }
}
