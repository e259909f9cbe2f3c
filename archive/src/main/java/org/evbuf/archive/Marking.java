package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.evbuf.archive.MountInfo.Mount;

/**
 * Gives a folder the {@link VolumeMarker} that archives need. A marker beneath a volume would undo
 * all, so the operator says where that is mounted, and confirms what can't be checked.
 */
public final class Marking {
  /**
   * A marked folder.
   *
   * @param volume the disk or server that has it
   * @param isNew whether it had no marker yet
   * @param refusals why some of its runs' or streams' folders don't pass yet
   */
  public record Marked(String folder, String volume, boolean isNew, List<String> refusals) {}

  private final Path real;
  private final Volumes volumes;
  private final Predecessors predecessors;

  /** For a folder that needn't exist yet. */
  public Marking(Path folder) throws IOException {
    this(folder, MountInfo.OWN, Predecessors::unmarkBeneath);
  }

  Marking(Path folder, Path mountTable, Predecessors.Beneath beneath) throws IOException {
    ArchiveFolder.checkName(folder);
    real = Volumes.realPath(folder);
    volumes = new Volumes(real, mountTable);
    predecessors = new Predecessors(folder.toAbsolutePath(), real, volumes.mounts(), beneath);
  }

  /** Marks it wherever it is, for data that nobody would miss. */
  public Marked forATrial() throws IOException {
    return isMarked() ? described(false) : mark();
  }

  /**
   * Marks it if its volume is mounted where the operator expects.
   *
   * @param code empty, or what an earlier refusal has asked for
   */
  public Marked on(Path mountPoint, String code) throws IOException {
    Mount volume = volumes.mounts().volumeOf(real);
    if (!Volumes.realPath(mountPoint).equals(volume.path())) {
      throw new IOException(
          "%s is not on a volume at %s, so that is not mounted or is no mount point. It is on %s, at %s"
              .formatted(real, mountPoint, volume.shown(), volume.path()));
    } else if (isMarked()) {
      predecessors.unmarkBeneath(VolumeMarker.in(real).map(VolumeMarker::id).orElse(""));
      return described(false);
    }
    boolean confirmed = code.equals(code(volume));
    if (!confirmed && !volume.showsAWholeLocalFileSystem()) {
      throw doubt(
          volume,
          "That can show a folder beneath an absent volume. Make sure that the host or server has its disk mounted, and no other marked folder beneath it");
    }
    // One in an archive's register needs no search: the register names its successor.
    if (Volumes.archiveAbove(real).isEmpty() && !predecessors.unmarkAll() && !confirmed) {
      throw doubt(
          volume,
          "An earlier folder at this path would pass for it while it is absent, and may be out of sight: only root can look beneath a volume. Make sure that none is left with a "
              + VolumeMarker.FOLDER);
    }
    return mark();
  }

  private IOException doubt(Mount volume, String what) throws IOException {
    return new IOException(
        "%s is on %s. %s. Then run this again with --confirm %s"
            .formatted(real, volume.shown(), what, code(volume)));
  }

  /** It fits this folder only, and only until that changes, so a start script can't reuse it. */
  private String code(Mount volume) throws IOException {
    Path existing = Volumes.existingPart(real);
    String seen =
        "%s %s %s %s"
            .formatted(
                real,
                volume.shown(),
                Files.getAttribute(existing, "unix:ino"),
                Files.getAttribute(existing, "unix:ctime"));
    CRC32 crc = new CRC32();
    crc.update(seen.getBytes(UTF_8));
    return "%08x".formatted(crc.getValue());
  }

  private boolean isMarked() {
    try {
      Optional<FolderRegister> above = registerAbove();
      Optional<String> named = above.isPresent() ? above.get().volumeAt(real) : Optional.empty();
      Volumes.Place place = volumes.require(real);
      return place.top().equals(real) && named.stream().allMatch(place.marker().id()::equals);
    } catch (IOException refused) {
      return false;
    }
  }

  private Optional<FolderRegister> registerAbove() {
    for (Path above = real.getParent(); above != null; above = above.getParent()) {
      if (VolumeMarker.isIn(above)) {
        return Optional.of(new FolderRegister(above));
      }
    }
    return Optional.empty();
  }

  private Marked mark() throws IOException {
    makeFolder();
    MountInfo mounted = volumes.mounts();
    Optional<FolderRegister> above = registerAbove();
    boolean isPart = Volumes.archiveAbove(real).isPresent();
    if (above.isEmpty() || !(isPart || isAVolumeIn(above.get(), mounted))) {
      VolumeMarker.makeIn(real, mounted);
    } else if (isPart && isOnTheDiskOf(above.get().top(), mounted)) {
      // With a marker, it would be missed once it has been deleted.
      above.get().addPlain(real);
      VolumeMarker.removeFrom(real);
      above.get().removeVolume(real);
    } else {
      above.get().addVolume(real, VolumeMarker.makeIn(real, mounted).id());
    }
    return described(true);
  }

  /** Under any name, since a link or a mover can lead there. */
  private boolean isAVolumeIn(FolderRegister above, MountInfo mounted) throws IOException {
    return above.volumeAt(real).isPresent()
        || !mounted.volumeOf(real).equals(mounted.volumeOf(above.top()));
  }

  /** A file server may have another disk there, and not show it. */
  private boolean isOnTheDiskOf(Path top, MountInfo mounted) {
    Mount volume = mounted.volumeOf(real);
    return volume.isLocal() && volume.equals(mounted.volumeOf(top));
  }

  /** Who else may read is for an operator to say, by making the folder. */
  private void makeFolder() throws IOException {
    Path existing = Volumes.existingPart(real);
    if (!Files.isDirectory(existing)) {
      throw new IOException(existing + " is not a folder");
    }
    Files.createDirectories(real, Access.OWNER.ofFolder());
    // All levels, as an earlier try or the operator may have made some without a sync.
    for (Path above = real.getParent(); above != null; above = above.getParent()) {
      if (Files.isWritable(above) && Files.isReadable(above)) {
        OpenFolder.force(above);
      }
    }
  }

  private Marked described(boolean isNew) throws IOException {
    List<String> refusals = new ArrayList<>();
    checkParts(real, refusals);
    return new Marked(real.toString(), volumes.mounts().volumeOf(real).shown(), isNew, refusals);
  }

  /** This also registers them, so that a volume is missed even if it goes before its first use. */
  private void checkParts(Path folder, List<String> refusals) {
    try {
      volumes.require(folder);
      try (Stream<Path> entries = Files.list(folder)) {
        entries
            .filter(entry -> Volumes.isPart(real.relativize(entry)) && !Files.isRegularFile(entry))
            .filter(entry -> !String.valueOf(entry.getFileName()).startsWith("."))
            .filter(entry -> !entry.endsWith("lost+found"))
            .sorted()
            .forEach(part -> checkParts(part, refusals));
      }
    } catch (IOException refusal) {
      refusals.add(refusal.getMessage());
    }
  }
}
