package org.evbuf.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps files from being written beneath a volume that is not mounted, where the next mount would
 * hide them, and such a volume from passing for empty. An empty mount point looks like any folder,
 * so this goes by the machine's fstab and by lists of the volumes that this user has written to.
 * Any thread may call it.
 */
public final class Volumes {
  private static final Logger LOG = LoggerFactory.getLogger(Volumes.class);

  /** A look at another volume's path hangs if that is a dead network mount. */
  private static final long LOOKUP_MS = 5_000;

  /** File systems that a reboot or a new container empties. */
  private static final Set<String> FLEETING =
      Set.of("overlay", "fuse.fuse-overlayfs", "tmpfs", "ramfs");

  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("evbuf-fstab", true));

  /** A file can be renamed only within one. */
  public record Volume(String mountPoint, Object device) {}

  /**
   * The volumes that are expected at one moment.
   *
   * @param wanted each mount point that should be mounted, with the files that say so
   */
  record Mounts(MountTable table, Map<String, String> wanted) {
    /** The mount points above a folder, which needn't exist. It fails if any is absent. */
    List<String> require(Path folder) throws IOException {
      String real = realPath(folder) + "/";
      // Only now, since that look has mounted a volume that is mounted on demand.
      List<String> mounted = table.points();
      for (Map.Entry<String, String> each : wanted.entrySet()) {
        if (real.startsWith(each.getKey() + "/") && !mounted.contains(each.getKey())) {
          throw new IOException(
              "the volume at %s is not mounted. If it is gone for good, take its line out of %s, and start again"
                  .formatted(each.getKey(), each.getValue()));
        }
      }
      return mounted.stream().filter(point -> real.startsWith(point + "/")).toList();
    }

    /** The mount points below a folder that no walk meets, as they went with their volumes. */
    List<Path> vanishedBelow(Path folder) throws IOException {
      String real = realPath(folder) + "/";
      return wanted.keySet().stream()
          .filter(point -> point.startsWith(real))
          .map(Path::of)
          .filter(point -> Files.notExists(point, NOFOLLOW_LINKS))
          .toList();
    }
  }

  private final MountTable mounts;
  private final MountTable fstab;
  private final List<MountTable> used;

  /** Each mount point that has to be mounted, and the files that say so. */
  private final Map<String, String> expected = new ConcurrentHashMap<>();

  /** The mount points that a later start is sure to know of. */
  private final Set<String> noted = ConcurrentHashMap.newKeySet();

  /** Where the paths in fstab lead, as they may pass through links. */
  private final Map<String, CompletableFuture<String>> realPoints = new ConcurrentHashMap<>();

  Volumes(Path mounts, Path fstab, List<Path> used) {
    this.mounts = new MountTable(mounts);
    this.fstab = new MountTable(fstab);
    this.used = used.stream().map(MountTable::new).toList();
  }

  /** This machine's, as this user knows them. */
  public static Volumes local() {
    List<Path> lists = new ArrayList<>(List.of(LocalPath.stateFolder().resolve("volumes")));
    // Java gives a user without an account the home "?".
    lists.removeIf(list -> !list.isAbsolute() && !LocalPath.isStateFolderChosen());
    listOutsideHome(Path.of("/var/tmp")).ifPresent(lists::add);
    return new Volumes(Path.of("/proc/self/mounts"), Path.of("/etc/fstab"), lists);
  }

  /** A home may be absent, or new at each start. Nothing if another user has taken the place. */
  static Optional<Path> listOutsideHome(Path shared) {
    try {
      Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      Path folder = shared.resolve("evbuf-volumes-" + user);
      Files.createDirectories(folder, Access.OWNER.ofFolder());
      return Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals(user)
          ? Optional.of(folder.resolve("volumes"))
          : Optional.empty();
    } catch (IOException failure) {
      LOG.debug("There is no place for a list of volumes in {}", shared, failure);
      return Optional.empty();
    }
  }

  /**
   * The volume of a folder that is about to be written to, and needn't exist yet.
   *
   * @throws IOException if it belongs on one that is not mounted
   */
  public Volume require(Path folder) throws IOException {
    List<String> above = mounts().require(folder);
    above.forEach(this::note);
    return new Volume(
        above.stream().max(Comparator.comparingInt(String::length)).orElse("/"),
        Files.getAttribute(existingPart(folder.toAbsolutePath()), "unix:dev"));
  }

  /** Likewise, for the only copies of data: it also fails if a later start wouldn't know of it. */
  Volume requireNoted(Path folder) throws IOException {
    requireAList();
    Volume volume = require(folder);
    if (!volume.mountPoint.equals("/") && !noted.contains(volume.mountPoint)) {
      throw new IOException(
          "can't note the volume at %s, so a later start might write beneath it. List it in %s, or point XDG_STATE_HOME at a lasting folder that this user may write to, on the machine's own disk or a volume in that file"
              .formatted(volume.mountPoint, fstab.file()));
    }
    return volume;
  }

  /** A list on an absent volume reads as empty, so it takes another that lasts. */
  private void requireAList() throws IOException {
    Mounts now = mounts();
    Optional<IOException> absent = Optional.empty();
    for (MountTable list : used) {
      try {
        now.require(list.file());
        if (lasts(list)) {
          return;
        }
      } catch (IOException failure) {
        absent = Optional.of(failure);
      }
    }
    if (absent.isPresent()) {
      throw new IOException(
          "can't read the list of volumes: " + absent.get().getMessage(), absent.get());
    }
  }

  Mounts mounts() throws IOException {
    // A volume is listed only after it has been mounted, so the lists are read first.
    Map<String, String> listed = new HashMap<>();
    for (MountTable list : used) {
      list.points().forEach(point -> listed.merge(point, list.file().toString(), Volumes::both));
    }
    expected.putAll(listed);
    Map<String, String> wanted = new HashMap<>(expected);
    List<String> mounted = mounts.points();
    for (String point : fstab.points()) {
      String real = mounted.contains(point) ? point : realPoint(point);
      wanted.put(real, listed.merge(real, fstab.file().toString(), Volumes::both));
      noted.add(real);
    }
    expected.putAll(listed);
    return new Mounts(mounts, wanted);
  }

  private static String both(String file, String other) {
    return file + " and " + other;
  }

  /** Only the first call for a path waits for it. */
  private String realPoint(String point) {
    return realPoints.computeIfAbsent(point, Volumes::lookUp).getNow(point);
  }

  private static CompletableFuture<String> lookUp(String point) {
    CompletableFuture<String> real =
        CompletableFuture.supplyAsync(
                () -> {
                  try {
                    return realPath(Path.of(point)).toString();
                  } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                  }
                },
                LOOKUPS)
            .exceptionally(leadsNowhere -> point);
    real.copy().completeOnTimeout(point, LOOKUP_MS, TimeUnit.MILLISECONDS).join();
    return real;
  }

  /**
   * Where a folder is, or would be made, once links are followed.
   *
   * @throws IOException if a link on the way leads nowhere
   */
  public static Path realPath(Path folder) throws IOException {
    Path whole = folder.toAbsolutePath();
    Path existing = existingPart(whole);
    if (Files.isSymbolicLink(existing) && !Files.exists(existing)) {
      throw new IOException(
          "the link %s leads to %s, which is not there"
              .formatted(existing, Files.readSymbolicLink(existing)));
    }
    return existing.toRealPath().resolve(existing.relativize(whole)).normalize();
  }

  static Path existingPart(Path path) {
    Path parent = path.getParent();
    return Files.exists(path, NOFOLLOW_LINKS) || parent == null ? path : existingPart(parent);
  }

  /**
   * Whether a start without that volume would still find the list, after a reboot or in a new
   * container. A volume that doesn't outlast those asks no more of its list.
   */
  private boolean outlasts(MountTable list, String point) throws IOException {
    return !realPath(list.file()).startsWith(point)
        && (lasts(list) || FLEETING.contains(mounts.at(Path.of(point)).type()));
  }

  private boolean lasts(MountTable list) throws IOException {
    MountTable.Mount holder = mounts.at(realPath(list.file()));
    return !FLEETING.contains(holder.type())
        && (holder.point().isEmpty() || fstab.points().contains(holder.point()));
  }

  private synchronized void note(String point) {
    if (noted.contains(point)) {
      return;
    }
    for (MountTable list : used) {
      try {
        if (outlasts(list, point)) {
          list.add(point);
          expected.putIfAbsent(point, list.file().toString());
          noted.add(point);
        }
      } catch (IOException failure) {
        LOG.debug("Can't note the volume at {} in {}", point, list.file(), failure);
      }
    }
  }
}
