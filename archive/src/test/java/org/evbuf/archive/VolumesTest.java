package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No file counts as archived beneath a volume that isn't mounted. The tables are files here. */
class VolumesTest {
  private static final int ROOT = 1;

  private Path top;
  private Path point;
  private Path kept;
  private List<Path> lists;
  private Predicate<Path> landsBeneath = file -> false;

  @BeforeEach
  void mountAVolume(@TempDir Path folder) throws IOException {
    top = folder.toRealPath();
    point = Files.createDirectory(top.resolve("my data"));
    kept = point.resolve("kept");
    lists = List.of(top.resolve("state/used"));
    mountAt(point);
  }

  private static String field(Object path) {
    return path.toString().replace(" ", "\\040");
  }

  private void inFstab(Object mountPoint) throws IOException {
    writeFstab("root / ext4 rw 0 0\n/dev/sdb\t" + field(mountPoint) + " xfs rw 0 0\n");
  }

  private void writeFstab(String text) throws IOException {
    Files.writeString(top.resolve("fstab"), text);
  }

  /** Makes it the only volume. */
  private void mountAt(Path mountPoint) throws IOException {
    unmount();
    mount(ROOT, "sdb", "xfs", "/", mountPoint);
  }

  private void unmount() throws IOException {
    Files.writeString(top.resolve("mounts"), "1 0 sda / / rw shared:1 - ext4 /dev/sda rw\n");
  }

  /** Mounts a folder of a disk on another mount, and returns the new one's id. */
  private int mount(int parent, String disk, String type, Object folder, Path mountPoint)
      throws IOException {
    Path table = top.resolve("mounts");
    int id = Files.readAllLines(table).size() + 1;
    String line =
        "%d %d %s %s %s rw - %s /dev/%s rw\n"
            .formatted(id, parent, disk, field(folder), field(mountPoint), type, disk);
    Files.writeString(table, line, StandardOpenOption.APPEND);
    return id;
  }

  private ArchiveFolder start(Path out) throws IOException {
    return start(out, folder -> {});
  }

  private ArchiveFolder start(Path out, ArchiveFolder.Sync sync) throws IOException {
    return new ArchiveFolder(out, sync, volumes());
  }

  private Volumes volumes() {
    return new Volumes(top.resolve("mounts"), this::mountOf, top.resolve("fstab"), lists);
  }

  private Optional<String> mountOf(Path open) throws IOException {
    return Optional.of(
        landsBeneath.test(open)
            ? String.valueOf(ROOT)
            : MountInfo.read(top.resolve("mounts")).at(open.toRealPath().toString()).id());
  }

  private static Path storeIn(ArchiveFolder folder) throws IOException {
    return folder.store(Events.batch("muons"));
  }

  @Test
  void filesFailUntilTheVolumeIsBack() throws IOException {
    ArchiveFolder folder = start(kept);
    unmount();
    Path away = Files.move(kept, top.resolve("away"));
    assertThatThrownBy(() -> storeIn(folder)).hasMessageContaining(point + " is not mounted");
    assertThat(point).isEmptyDirectory();
    Files.move(away, kept);
    mountAt(point);
    assertThat(storeIn(folder)).isNotEmptyFile();
  }

  private void enterAContainer(Path... volumes) throws IOException {
    Files.writeString(top.resolve("mounts"), "1 0 0:9 / / rw - overlay overlay rw\n");
    for (int i = 0; i < volumes.length; i++) {
      mount(ROOT, "sdb" + i, "xfs", "/", volumes[i]);
    }
  }

  @Test
  void aMountPointThatIsBoundOntoItselfIsNoVolume() throws IOException {
    inFstab(point);
    unmount();
    mount(ROOT, "sda", "ext4", point, point);
    assertThatThrownBy(() -> start(kept)).hasMessageContaining(point + " is not mounted");
    assertThat(point).isEmptyDirectory();

    unmount();
    mount(mount(ROOT, "sdb", "xfs", "/", point), "sdb", "xfs", "/", point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aServicesOwnBindMountsAreNotMissedOutsideIt() throws IOException {
    unmount();
    mount(mount(ROOT, "sdb", "xfs", "/", point), "sdb", "xfs", "/kept", kept);
    mount(ROOT, "sda", "ext4", top.resolve("state"), top.resolve("state"));
    assertThat(storeIn(start(kept))).isNotEmptyFile();
    mountAt(point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aContainerGetsNoEmptyMountPointForItsVolume() throws IOException {
    writeFstab("none " + field(point) + " none noauto\n");
    enterAContainer(point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
    enterAContainer();
    mount(ROOT, "sda", "ext4", "/data", point);
    assertThatThrownBy(() -> start(kept))
        .hasMessageContainingAll(point + " is not mounted", "the folder /data of /dev/sda");
  }

  /** Leaves an empty mount point, and returns where the volume's contents went. */
  private Path takeContentsAway() throws IOException {
    Path away = Files.move(point, top.resolve("away"));
    Files.createDirectory(point);
    return away;
  }

  @Test
  void aBoundFolderTakesNothingUntilItIsMarked() throws IOException {
    unmount();
    mount(ROOT, "sdb", "xfs", "/a, b", point);
    assertThatThrownBy(() -> start(kept))
        .hasMessageContaining("the folder /a, b of /dev/sdb")
        .hasMessageEndingWith("evbuf mark-volume '" + point + "'");
    assertThat(point).isEmptyDirectory();

    volumes().mark(point);
    ArchiveFolder running = start(kept);
    Files.move(kept, point.resolve("earlier"));
    assertThat(storeIn(running)).isNotEmptyFile();
  }

  @Test
  void aContainerGetsNoOtherDisksFolderOfTheSamePath() throws IOException {
    writeFstab("none " + field(point) + " none noauto\n");
    enterAContainer();
    mount(ROOT, "sdb", "xfs", "/data", point);
    volumes().mark(point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
    takeContentsAway();
    enterAContainer();
    mount(ROOT, "sda", "xfs", "/data", point);
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("is not mounted");
    assertThat(point).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nfs4 store:/data", "cifs //store/data", "virtiofs data"})
  void aServerMayExportTheFolderBeneathItsVolume(String typeAndSource) throws IOException {
    unmount();
    String line = "2 1 0:50 / %s rw - %s rw\n".formatted(field(point), typeAndSource);
    Files.writeString(top.resolve("mounts"), line, StandardOpenOption.APPEND);
    volumes().mark(point);
    ArchiveFolder running = start(kept);
    Path away = takeContentsAway();
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("is not mounted");
    assertThatThrownBy(() -> storeIn(running)).hasMessageContaining("is not mounted");
    assertThatThrownBy(() -> new ReplaySource(List.of(point), volumes()))
        .hasMessageContaining("is not mounted");

    Files.delete(point);
    Files.move(away, point);
    assertThat(storeIn(running)).isNotEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoundFolderNoLongerDoesOnceAWholeVolumeWasInItsPlace(boolean restarted) throws IOException {
    unmount();
    mount(ROOT, "sda", "ext4", "/data", point);
    volumes().mark(point);
    ArchiveFolder first = start(kept);
    mountAt(point);
    ArchiveFolder running = restarted ? start(kept) : first;
    assertThat(storeIn(running)).isNotEmptyFile();
    unmount();
    mount(ROOT, "sda", "ext4", "/data", point);
    assertThatThrownBy(() -> start(kept))
        .hasMessageContainingAll("is not mounted", lists.get(0).toString());
    assertThatThrownBy(() -> storeIn(running)).hasMessageContaining("is not mounted");

    Files.delete(lists.get(0));
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aMarkerCountsOnlyOnTheWayFromTheMountPoint() throws IOException {
    unmount();
    mount(ROOT, "sdb", "xfs", "/data", point);
    volumes().mark(top);
    volumes().mark(Files.createDirectory(point.resolve("other")));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("no marker");
    volumes().mark(Files.createDirectory(kept));
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void filesThatWentBeneathAVolumeAreNoMarker() throws IOException {
    storeIn(start(kept));
    Files.writeString(lists.get(0), "volume " + field(point) + "\n"); // As 0.16.0 noted it.
    unmount();
    mount(ROOT, "sda", "ext4", "/data", point);
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("no marker");
  }

  @Test
  void noMarkerIsMadeWhereTheVolumeIsKnownToBeAbsent() throws IOException {
    writeFstab("/dev/sdb /big xfs rw\n/big/data " + field(point) + " none bind\n");
    assertThatThrownBy(() -> volumes().mark(kept)).hasMessageContaining("is not a folder");
    unmount();
    assertThatThrownBy(() -> volumes().mark(point)).hasMessageContaining("is not mounted");
    mount(ROOT, "sda", "ext4", "/big/data", point);
    assertThatThrownBy(() -> volumes().mark(point)).hasMessageContaining("/big is not mounted");
    assertThat(point).isEmptyDirectory();
  }

  @Test
  void aCopyThatNothingListsIsReadWithoutAMarker() throws IOException {
    unmount();
    Path file = storeIn(start(kept));
    mount(ROOT, "sdb", "xfs", "/copy", point);
    assertThat(ArchiveListing.of(kept, volumes().mounts()).files()).containsExactly(List.of(file));
  }

  @Test
  void aBindMountDoesNotLeadBeneathAVolume() throws IOException {
    writeFstab("/dev/sdb /big xfs rw\n/big/data " + field(point) + " none bind\n");
    unmount();
    mount(ROOT, "sda", "ext4", "/big/data", point);
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("/big is not mounted");
    mount(ROOT, "sdb", "xfs", "/", Path.of("/big"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("what is bound from it");

    mountAt(Path.of("/big"));
    mount(ROOT, "sdb", "xfs", "/data", point);
    volumes().mark(point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aBindInFstabNeedsAMarkerToo() throws IOException {
    writeFstab("/tank/data " + field(point) + " none bind\n");
    unmount();
    mount(ROOT, "sdb", "zfs", "/data", point);
    volumes().mark(point);
    ArchiveFolder running = start(kept);
    assertThat(storeIn(start(kept))).isNotEmptyFile();

    takeContentsAway();
    unmount();
    mount(ROOT, "sda", "ext4", "/tank/data", point);
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("the folder /tank/data");
    assertThatThrownBy(() -> storeIn(running)).hasMessageContaining("is not mounted");
  }

  @Test
  void fstabMayBindAFolderOntoItself() throws IOException {
    writeFstab(field(point) + " " + field(point) + " none nodev,bind\n");
    unmount();
    mount(ROOT, "sda", "ext4", point, point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aSubvolumeIsAWholeVolume() throws IOException {
    inFstab(point);
    String root = "1 0 0:9 / / rw - btrfs /dev/sda rw,subvolid=5,subvol=/\n";
    String line = "2 1 0:9 %1$s %1$s rw - btrfs /dev/sda rw,subvol=%2$s\n";
    Files.writeString(top.resolve("mounts"), root + line.formatted(field(point), field(point)));
    assertThat(storeIn(start(kept))).isNotEmptyFile();
    Files.writeString(top.resolve("mounts"), root + line.formatted(field(point), "/"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("is not mounted");
  }

  @Test
  void aVolumeThatALaterMountCoversIsAbsent() throws IOException {
    inFstab(kept);
    mountAt(kept);
    mount(ROOT, "sdc", "xfs", "/", point);
    assertThatThrownBy(() -> start(kept)).hasMessageContaining(kept + " is not mounted");
  }

  @Test
  void aMoverTakesAnEmptyMountPointNeitherForItsSourceNorForItsTarget() throws IOException {
    Path spool = top.resolve("spool");
    Path file = storeIn(start(spool));
    Destination tape = new Destination.Folder(start(point));
    unmount();
    mount(ROOT, "sda", "ext4", "/tape", point);
    assertThat(new Mover(spool, tape, volumes(), HangWatch.PATIENCE).moveAll().failures()).isOne();
    assertThat(file).isNotEmptyFile();

    Destination back = new Destination.Folder(start(spool));
    assertThat(new Mover(point, back, volumes(), HangWatch.PATIENCE).moveAll().failures()).isOne();
  }

  @Test
  void aListInAContainersOwnLayerVouchesForNoVolume() throws IOException {
    enterAContainer(point);
    assertThatThrownBy(() -> start(kept))
        .hasMessageContainingAll(point.toString(), "XDG_STATE_HOME");
    assertThat(storeIn(start(top.resolve("trial")))).isNotEmptyFile();

    inFstab(point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
    enterAContainer();
    assertThatThrownBy(() -> start(kept)).hasMessageContaining(point + " is not mounted");
  }

  @Test
  void norDoesAListOnAnotherVolumeThatMayBeAwayToo() throws IOException {
    enterAContainer(point, top.resolve("state"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("can't note the volume");
    inFstab(top.resolve("state"));
    assertThat(storeIn(start(kept))).isNotEmptyFile();

    enterAContainer();
    Files.move(top.resolve("state"), top.resolve("away"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("state is not mounted");
  }

  @Test
  void aVolumeInMemoryNeedsNoListThatOutlastsIt() throws IOException {
    enterAContainer(point);
    Path mounts = top.resolve("mounts");
    Files.writeString(mounts, Files.readString(mounts).replace(" xfs ", " tmpfs "));
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void norDoesAListInMemory() throws IOException {
    mount(ROOT, "memory", "tmpfs", "/", top.resolve("state"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("XDG_STATE_HOME");
  }

  @Test
  void norDoesAListOnTheVolumeItself() throws IOException {
    lists = List.of(point.resolve("state/used"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("can't note the volume");

    lists = List.of(lists.get(0), Volumes.listOutsideHome(top).orElseThrow());
    assertThat(storeIn(start(kept))).isNotEmptyFile();
    unmount();
    Files.move(point, top.resolve("away"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining(point + " is not mounted");
  }

  @Test
  void aLaterStartMissesItToo() throws IOException {
    start(kept);
    unmount();
    Path link = Files.createSymbolicLink(top.resolve("link"), point);
    for (Path out : List.of(kept, point, link.resolve("other"))) {
      assertThatThrownBy(() -> start(out))
          .hasMessageContaining("is not mounted")
          .hasMessageContaining("state/used");
    }
    Files.delete(top.resolve("state/used"));
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aListingMissesAVolumeWhoseMountPointWentWithIt() throws IOException {
    Path stream = Files.createDirectories(top.resolve("out/run-7/muons"));
    mountAt(stream);
    Files.delete(storeIn(start(top.resolve("out"))));
    unmount();
    Files.move(stream.getParent(), top.resolve("away"));
    assertThat(ArchiveListing.of(top.resolve("out"), volumes().mounts()).unread())
        .containsOnlyKeys(stream);
  }

  @Test
  void aMoverMissesAStreamsVolumeOnWhichItHasSeenFiles() throws IOException {
    Path out = top.resolve("out");
    Path file = storeIn(start(out));
    mountAt(file.getParent());
    Shipper refusing = new Shipper("false {file} {name}", Duration.ofMinutes(1));
    Mover mover = new Mover(out, new Destination.Remote(refusing), volumes(), HangWatch.PATIENCE);
    mover.moveAll();
    unmount();
    Files.delete(file);
    assertThat(mover.moveAll().failures()).isOne();
  }

  @Test
  void aVolumeForTheDraftsGetsNoneThatMustBeRenamedOffIt() throws IOException {
    Path drafts = Files.createDirectories(top.resolve("out/.partial"));
    mountAt(drafts);
    List<Path> written = new ArrayList<>();
    start(top.resolve("out"))
        .add(top.resolve("out/run-7/muons/file"), draft -> written.add(draft.path));
    assertThat(written).singleElement().matches(draft -> !draft.startsWith(drafts));
  }

  @Test
  void aFirstStartGoesByFstab() throws IOException {
    unmount();
    inFstab(point + "/");
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("is not mounted");
    assertThat(point).isEmptyDirectory();
    assertThat(storeIn(start(top.resolve("my data 2")))).isNotEmptyFile();
  }

  @Test
  void fstabMayNameTheVolumeThroughALink() throws IOException {
    unmount();
    inFstab(Files.createSymbolicLink(top.resolve("mnt"), top).resolve("my data"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("is not mounted");
    mountAt(point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aVolumeThatNoLaterStartWouldKnowOfIsRefused() throws IOException {
    Files.createFile(top.resolve("state"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("XDG_STATE_HOME");
    inFstab(point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aRunningArchiverOutlastsItsList() throws IOException {
    ArchiveFolder folder = start(kept);
    Files.delete(top.resolve("state/used"));
    unmount();
    assertThatThrownBy(() -> storeIn(folder)).hasMessageContaining("is not mounted");
  }

  @Test
  void aUserWithoutAHomeHasAListElsewhere() throws IOException {
    Files.createFile(top.resolve("state"));
    lists = List.of(top.resolve("state/used"), Volumes.listOutsideHome(top).orElseThrow());
    start(kept);
    unmount();
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("is not mounted");
  }

  @Test
  void neitherAMoverNorAReplayTakesAStreamsAbsentVolumeForEmpty() throws IOException {
    storeIn(start(kept));
    inFstab(Files.createDirectory(kept.resolve("run-7/jets")));
    assertThatThrownBy(() -> new ReplaySource(List.of(kept), volumes()))
        .hasMessageContaining("jets is not mounted");
    Destination tape = new Destination.Folder(start(top.resolve("tape")));
    assertThat(new Mover(kept, tape, volumes(), HangWatch.PATIENCE).moveAll().failures()).isOne();
  }

  @Test
  void aVolumeCountsThoughOnlyAWalkThroughItHasMountedIt() throws IOException {
    inFstab(point);
    unmount();
    Volumes.Mounts beforeTheWalk = volumes().mounts();
    mountAt(point);
    assertThat(beforeTheWalk.require(kept).at(kept.toString()).point()).isEqualTo(point.toString());
  }

  @Test
  void aVolumeThatGoesDuringAFileFailsIt() throws IOException {
    ArchiveFolder folder = start(point, synced -> unmount());
    assertThatThrownBy(() -> storeIn(folder)).hasMessageContaining("is not mounted");
    assertThat(point.resolve("run-7/muons")).isEmptyDirectory();
  }

  @Test
  void aVolumeThatIsBackByAFilesEndFailsItToo() throws IOException {
    ArchiveFolder folder = start(point, synced -> mountAt(point));
    Path file = point.resolve("run-7/muons/0.h5");
    ArchiveFolder.Content whileAbsent =
        draft -> {
          unmount();
          draft.write(0);
        };
    assertThatThrownBy(() -> folder.add(file, whileAbsent)).hasMessageContaining("is not mounted");
    assertThat(file).doesNotExist();
    assertThat(point.resolve(".partial")).isEmptyDirectory();
  }

  @Test
  void soDoesOneThatIsThereForEveryLookAndForNoWrite() throws IOException {
    ArchiveFolder folder = start(point);
    landsBeneath = file -> true;
    assertThatThrownBy(() -> storeIn(folder)).hasMessageContaining("not mounted all the while");
    landsBeneath = file -> false;
    assertThat(storeIn(folder)).isNotEmptyFile();
    assertThat(point.resolve(".partial")).isEmptyDirectory();
  }

  @Test
  void soDoesOneThatKeepsItsIdWhileItIsMovedAwayOrCovered() throws IOException {
    ArchiveFolder folder = start(point);
    landsBeneath = file -> !file.getFileName().toString().startsWith("pin-");
    assertThatThrownBy(() -> storeIn(folder)).hasMessageContaining("not mounted all the while");
  }

  @Test
  void theKernelDoesNotTakeAPinForItsDraft() throws IOException {
    try (MountPin unused = new MountPin(top.resolve("pin-a draft"), MountPin::mountOf)) {
      assertThat(MountPin.mountOf(top.resolve("a draft"))).isEmpty();
    }
  }

  @Test
  void theKernelNamesAPinsMountAsItsTableDoes() throws IOException {
    Path file = top.resolve("a pin");
    String id = MountInfo.read(Path.of("/proc/self/mountinfo")).at(file.toString()).id();
    try (MountPin pin = new MountPin(file, MountPin::mountOf)) {
      pin.requireOn(new Volumes.Volume(id, 0));
      assertThatThrownBy(() -> pin.requireOn(new Volumes.Volume(id + "0", 0)))
          .hasMessageContaining("not mounted all the while");
    }
  }

  @Test
  void aPathThroughAMissingFolderMakesNothingBeneathAVolume() throws IOException {
    inFstab(point);
    unmount();
    Files.createSymbolicLink(top.resolve("link"), point);
    assertThatThrownBy(() -> start(top.resolve("missing/../link/kept")))
        .hasMessageContaining("leads nowhere");
    assertThat(point).isEmptyDirectory();
  }

  @Test
  void oneStreamsVolumeFailsThatStreamAlone() throws IOException {
    Path out = top.resolve("out");
    inFstab(out.resolve("run-7/muons"));
    ArchiveFolder folder = start(out);
    assertThatThrownBy(() -> storeIn(folder))
        .isInstanceOf(PartialFailure.class)
        .hasMessageContaining("is not mounted");
  }
}
