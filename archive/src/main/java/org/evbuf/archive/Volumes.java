package org.evbuf.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
import org.evbuf.archive.MountInfo.Mount;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps files from being written beneath a volume that is not mounted, where the next mount would
 * hide them, and such a volume from passing for empty. An empty mount point looks like any folder,
 * so this goes by the machine's fstab and by lists of the volumes that this user has written to. A
 * bind mount or a file server can put such an empty folder at any mount point, so an archive there
 * needs a {@link VolumeMarker} too. Any thread may call it.
 */
public final class Volumes {
  private static final Logger LOG = LoggerFactory.getLogger(Volumes.class);

  /** A look at another volume's path hangs if that is a dead network mount. */
  private static final long LOOKUP_MS = 5_000;

  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("evbuf-fstab", true));

  /** A file can be renamed only within one. */
  public record Volume(String mountId, Object device) {}

  /** A marker's path, and the disk or server that has it. */
  public record Marked(String marker, String place) {}

  /**
   * The volumes that are expected at one moment.
   *
   * @param expected by mount point, the files that list it
   */
  record Mounts(Path table, Map<String, String> expected) {
    /**
     * What is mounted, with a folder in sight that needn't exist. Fails if its volume is absent.
     */
    MountInfo require(Path folder) throws IOException {
      String real = realPath(folder).toString();
      // Only now, since that look has mounted a volume that is mounted on demand.
      MountInfo mounted = MountInfo.read(table);
      List<MountInfo.Way> ways = mounted.waysTo(real);
      for (Map.Entry<String, String> each : expected.entrySet()) {
        String point = each.getKey();
        String files = each.getValue();
        if (MountInfo.holds(point, real) && !mounted.volumeOf(point).point().equals(point)) {
          throw new IOException(
              "the volume at %s is not mounted. If it is gone for good, take its line out of %s, and start again"
                  .formatted(point, files));
        }
        if (ways.stream().anyMatch(way -> way.passes(point))) {
          throw new IOException(
              "the volume at %s is not mounted where %s leads, which is beneath it. Mount it, and then what is bound from it. If it is gone for good, take its line out of %s, and start again"
                  .formatted(point, real, files));
        }
      }
      return mounted;
    }

    /** Likewise for an archive. One that nothing lists may be a copy that can't be marked. */
    void requireToRead(Path path) throws IOException {
      Path real = realPath(path);
      Mount holder = require(path).volumeOf(real.toString());
      if (expected.containsKey(holder.point())) {
        VolumeMarker.require(holder, real);
      }
    }

    /** The mount points below a folder that no walk meets, as they went with their volumes. */
    List<Path> vanishedBelow(Path folder) throws IOException {
      String real = realPath(folder) + "/";
      return expected.keySet().stream()
          .filter(point -> point.startsWith(real))
          .map(Path::of)
          .filter(point -> Files.notExists(point, NOFOLLOW_LINKS))
          .toList();
    }
  }

  private final Path mounts;
  private final MountPin.Kernel kernel;
  private final MountTable fstab;
  private final List<MountTable> used;

  /** By mount point, the files that list it. */
  private final Map<String, String> expected = new ConcurrentHashMap<>();

  /** The mount points that a later start will find, in fstab or in a list that lasts. */
  private final Set<String> known = ConcurrentHashMap.newKeySet();

  /** Those of them that are noted again if a whole volume takes their place. */
  private final Set<String> notedAsPart = ConcurrentHashMap.newKeySet();

  /** Where the paths in fstab lead, as they may pass through links. */
  private final Map<String, CompletableFuture<String>> realPoints = new ConcurrentHashMap<>();

  Volumes(Path mounts, MountPin.Kernel kernel, Path fstab, List<Path> used) {
    this.mounts = mounts;
    this.kernel = kernel;
    this.fstab = new MountTable(fstab);
    this.used = used.stream().map(MountTable::new).toList();
  }

  /** This machine's, as this user knows them. */
  public static Volumes local() {
    List<Path> lists = new ArrayList<>(List.of(LocalPath.stateFolder().resolve("volumes")));
    // Java gives a user without an account the home "?".
    lists.removeIf(list -> !list.isAbsolute() && !LocalPath.isStateFolderChosen());
    listOutsideHome(Path.of("/var/tmp")).ifPresent(lists::add);
    return new Volumes(
        Path.of("/proc/self/mountinfo"), MountPin::mountOf, Path.of("/etc/fstab"), lists);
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
    return noteVolumes(folder, mounts().require(folder));
  }

  /**
   * Likewise, for the only copies of data: it also fails without a marker that is due, or if a
   * later start wouldn't know of the volume.
   */
  Volume requireNoted(Path folder) throws IOException {
    requireAList();
    MountInfo mounted = mounts().require(folder);
    Path real = realPath(folder);
    Mount holder = mounted.volumeOf(real.toString());
    requireAsWholeAsBefore(holder);
    VolumeMarker.require(holder, real);
    Volume volume = noteVolumes(folder, mounted);
    if (!isKnown(holder)) {
      throw new IOException(
          "can't note the volume at %s, so a later start might write beneath it. List it in %s, or point XDG_STATE_HOME at a lasting folder that this user may write to, on the machine's own disk or a volume in that file"
              .formatted(holder.point(), fstab.file()));
    }
    return volume;
  }

  /** Makes a file, whose name must be unique, until the result is closed. */
  MountPin pin(Path file) throws IOException {
    return new MountPin(file, kernel);
  }

  /** A folder keeps its marker when a volume is mounted over it, and shows again without that. */
  private void requireAsWholeAsBefore(Mount holder) throws IOException {
    for (MountTable list : used) {
      if (!holder.showsAWholeLocalFileSystem() && list.wholePoints().contains(holder.point())) {
        throw new IOException(
            "the volume at %s is not mounted: only %s is there. If it is gone for good, take its line out of %s, and start again"
                .formatted(holder.point(), holder.shown(), expected.get(holder.point())));
      }
    }
  }

  /**
   * Takes an operator's word that a folder is on its volume.
   *
   * @throws IOException if it doesn't exist, or is known to lie beneath one
   */
  public Marked mark(Path folder) throws IOException {
    ArchiveFolder.checkName(folder);
    MountInfo mounted = mounts().require(folder);
    if (!Files.isDirectory(folder)) {
      throw new IOException(folder + " is not a folder. Is its volume mounted?");
    }
    Path real = realPath(folder);
    return new Marked(
        VolumeMarker.makeIn(real).toString(), mounted.volumeOf(real.toString()).shown());
  }

  private Volume noteVolumes(Path folder, MountInfo mounted) throws IOException {
    String real = realPath(folder).toString();
    mounted.volumesAbove(real).forEach(this::note);
    return new Volume(
        mounted.at(real).id(),
        Files.getAttribute(existingPart(folder.toAbsolutePath()), "unix:dev"));
  }

  private boolean isKnown(Mount volume) {
    return volume.point().isEmpty() || known.contains(volume.point());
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
      list.points().forEach(point -> addSource(listed, point, list));
    }
    List<String> mounted = MountInfo.read(mounts).mounts().stream().map(Mount::point).toList();
    for (String point : fstab.points()) {
      String real = mounted.contains(point) ? point : realPoint(point);
      addSource(listed, real, fstab);
      known.add(real);
    }
    expected.putAll(listed);
    return new Mounts(mounts, Map.copyOf(expected));
  }

  private static void addSource(Map<String, String> listed, String point, MountTable table) {
    listed.merge(point, table.file().toString(), (files, file) -> files + " and " + file);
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
   * @throws IOException if a link or a {@code ..} on the way leads nowhere
   */
  public static Path realPath(Path folder) throws IOException {
    Path whole = folder.toAbsolutePath();
    Path existing = existingPart(whole);
    if (Files.isSymbolicLink(existing) && !Files.exists(existing)) {
      throw new IOException(
          "the link %s leads to %s, which is not there"
              .formatted(existing, Files.readSymbolicLink(existing)));
    }
    for (int name = existing.getNameCount(); name < whole.getNameCount(); name++) {
      if (whole.getName(name).toString().equals("..")) {
        throw new IOException(
            "%s leads nowhere, as the folder before its .. is not there".formatted(folder));
      }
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
  private boolean outlasts(MountTable list, Mount volume) throws IOException {
    return !realPath(list.file()).startsWith(volume.point())
        && (lasts(list) || volume.isFleeting());
  }

  private boolean lasts(MountTable list) throws IOException {
    Mount holder = MountInfo.read(mounts).volumeOf(realPath(list.file()).toString());
    return !holder.isFleeting()
        && (holder.point().isEmpty() || fstab.points().contains(holder.point()));
  }

  private synchronized void note(Mount volume) {
    boolean whole = volume.showsAWholeLocalFileSystem();
    if (isKnown(volume) && !(whole && notedAsPart.remove(volume.point()))) {
      return;
    }
    for (MountTable list : used) {
      try {
        if (outlasts(list, volume)) {
          list.add(volume.point(), whole);
          if (!whole) {
            notedAsPart.add(volume.point());
          }
          expected.put(volume.point(), list.file().toString());
          known.add(volume.point());
        }
      } catch (IOException failure) {
        LOG.debug("Can't note the volume at {} in {}", volume.point(), list.file(), failure);
      }
    }
  }
}
