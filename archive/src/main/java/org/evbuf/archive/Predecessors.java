package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders that had an archive's path before the one that is there now. With its marker, such a
 * folder would pass for the archive whenever it showed again. Their files are left alone.
 */
record Predecessors(Path given, Path real, MountInfo mounted, Beneath beneath) {
  private static final Logger LOG = LoggerFactory.getLogger(Predecessors.class);

  /** Takes one mount after another away, from its own namespace only. */
  private static final String UNMARK =
      """
      marker=$1 id=$2; shift 2
      for point; do
        umount --internal-only --no-mtab --lazy "$point"
        if [ -e "$marker" ] && ! grep -qF "$id" "$marker"; then
          rm "$marker"
          sync "${marker%/*}"
          echo "$point"
        fi
      done
      """;

  interface Beneath {
    /**
     * Removes the markers that these mounts hide, unless they have the id, and says whether it
     * could look.
     *
     * @param points from the topmost mount's down
     */
    boolean unmark(Path marker, String id, List<Path> points) throws IOException;
  }

  /** Says whether none can be left, so far as this machine can tell. */
  boolean unmarkAll() throws IOException {
    Optional<VolumeMarker> copied =
        VolumeMarker.in(real).filter(marker -> marker.path().equals(real.toString()));
    if (copied.isPresent()) {
      unmarkOriginal(copied.get());
    }
    return unmarkBeneath("no marker's id");
  }

  /** Of a copy that has taken its place, as when a bind mount gets another source. */
  private void unmarkOriginal(VolumeMarker copy) throws IOException {
    for (Path folder : mounted.pathsTo(copy.place())) {
      if (!folder.equals(real)
          && VolumeMarker.isIn(folder)
          && VolumeMarker.in(folder).equals(Optional.of(copy))) {
        VolumeMarker.removeFrom(folder);
        LOG.warn("Took the marker from {}, whose place {} has taken", folder, real);
      }
    }
  }

  boolean unmarkBeneath(String sparedId) throws IOException {
    boolean looked = unmark(real, real, sparedId);
    // A link goes with the volume that holds it, and the given path then leads elsewhere.
    for (Path holder : linkHolders(given)) {
      looked &= unmark(given, holder, sparedId);
    }
    return looked;
  }

  /** Wherever a path leads once the volumes of a real folder on its way have gone. */
  private boolean unmark(Path path, Path onTheWay, String sparedId) throws IOException {
    List<Path> points = mounted.pointsAbove(onTheWay);
    return points.isEmpty() || beneath.unmark(path.resolve(VolumeMarker.FILE), sparedId, points);
  }

  /** The real folders that have the links which an absolute path follows. */
  private static List<Path> linkHolders(Path path) throws IOException {
    List<Path> holders = new ArrayList<>();
    for (Path at = path; at != null; at = at.getParent()) {
      if (Files.isSymbolicLink(at)) {
        Path holder = at.resolveSibling("").toRealPath();
        holders.add(holder);
        holders.addAll(linkHolders(holder.resolve(Files.readSymbolicLink(at))));
      }
    }
    return holders;
  }

  /** It takes root. */
  static boolean unmarkBeneath(Path marker, String id, List<Path> points) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("env", "unshare", "--mount", "--propagation", "private"));
    command.addAll(List.of("sh", "-ec", UNMARK, "sh", marker.toString(), id));
    points.forEach(point -> command.add(point.toString()));
    Process look =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    look.inputReader()
        .lines()
        .forEach(point -> LOG.warn("Took the marker from an earlier archive that {} hides", point));
    return look.onExit().join().exitValue() == 0;
  }
}
