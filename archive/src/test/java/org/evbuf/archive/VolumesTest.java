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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No file counts as archived beneath a volume that isn't mounted. The tables are files here. */
class VolumesTest {
  private Path top;
  private Path point;
  private Path kept;
  private List<Path> lists;

  @BeforeEach
  void mountAVolume(@TempDir Path folder) throws IOException {
    top = folder.toRealPath();
    point = Files.createDirectory(top.resolve("my data"));
    kept = point.resolve("kept");
    lists = List.of(top.resolve("state/used"));
    list("mounts", point);
  }

  private void list(String table, Object mountPoint) throws IOException {
    String field = mountPoint.toString().replace(" ", "\\040");
    Files.writeString(
        top.resolve(table), "root / ext4 rw 0 0\n/dev/sdb\t" + field + " xfs rw 0 0\n");
  }

  private void unmount() throws IOException {
    list("mounts", "/proc");
  }

  private ArchiveFolder start(Path out) throws IOException {
    return start(out, folder -> {});
  }

  private ArchiveFolder start(Path out, ArchiveFolder.Sync sync) throws IOException {
    return new ArchiveFolder(out, sync, volumes());
  }

  private Volumes volumes() {
    return new Volumes(top.resolve("mounts"), top.resolve("fstab"), lists);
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
    list("mounts", point);
    assertThat(storeIn(folder)).isNotEmptyFile();
  }

  private void enterAContainer(Path... volumes) throws IOException {
    StringBuilder table = new StringBuilder("overlay / overlay rw 0 0\n");
    for (Path volume : volumes) {
      table.append("/dev/sdb %s xfs rw 0 0\n".formatted(volume.toString().replace(" ", "\\040")));
    }
    Files.writeString(top.resolve("mounts"), table);
  }

  @Test
  void aListInAContainersOwnLayerVouchesForNoVolume() throws IOException {
    enterAContainer(point);
    assertThatThrownBy(() -> start(kept))
        .hasMessageContainingAll(point.toString(), "XDG_STATE_HOME");
    assertThat(storeIn(start(top.resolve("trial")))).isNotEmptyFile();

    list("fstab", point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
    enterAContainer();
    assertThatThrownBy(() -> start(kept)).hasMessageContaining(point + " is not mounted");
  }

  @Test
  void norDoesAListOnAnotherVolumeThatMayBeAwayToo() throws IOException {
    enterAContainer(point, top.resolve("state"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("can't note the volume");
    list("fstab", top.resolve("state"));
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
    String memory = "tmpfs " + top.resolve("state") + " tmpfs rw 0 0\n";
    Files.writeString(top.resolve("mounts"), memory, StandardOpenOption.APPEND);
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
    list("mounts", stream);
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
    list("mounts", file.getParent());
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
    list("mounts", drafts);
    List<Path> written = new ArrayList<>();
    start(top.resolve("out"))
        .add(top.resolve("out/run-7/muons/file"), draft -> written.add(draft.path));
    assertThat(written).singleElement().matches(draft -> !draft.startsWith(drafts));
  }

  @Test
  void aFirstStartGoesByFstab() throws IOException {
    unmount();
    list("fstab", point + "/");
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("is not mounted");
    assertThat(point).isEmptyDirectory();
    assertThat(storeIn(start(top.resolve("my data 2")))).isNotEmptyFile();
  }

  @Test
  void fstabMayNameTheVolumeThroughALink() throws IOException {
    unmount();
    list("fstab", Files.createSymbolicLink(top.resolve("mnt"), top).resolve("my data"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("is not mounted");
    list("mounts", point);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aVolumeThatNoLaterStartWouldKnowOfIsRefused() throws IOException {
    Files.createFile(top.resolve("state"));
    assertThatThrownBy(() -> start(kept)).hasMessageContaining("XDG_STATE_HOME");
    list("fstab", point);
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
    list("fstab", Files.createDirectory(kept.resolve("run-7/jets")));
    assertThatThrownBy(() -> new ReplaySource(List.of(kept), volumes()))
        .hasMessageContaining("jets is not mounted");
    Destination tape = new Destination.Folder(start(top.resolve("tape")));
    assertThat(new Mover(kept, tape, volumes(), HangWatch.PATIENCE).moveAll().failures()).isOne();
  }

  @Test
  void aVolumeCountsThoughOnlyAWalkThroughItHasMountedIt() throws IOException {
    list("fstab", point);
    unmount();
    Volumes.Mounts beforeTheWalk = volumes().mounts();
    list("mounts", point);
    assertThat(beforeTheWalk.require(kept)).contains(point.toString());
  }

  @Test
  void aVolumeThatGoesDuringAFileFailsIt() throws IOException {
    ArchiveFolder folder = start(point, synced -> unmount());
    assertThatThrownBy(() -> storeIn(folder)).hasMessageContaining("is not mounted");
    assertThat(point.resolve("run-7/muons")).isEmptyDirectory();
  }

  @Test
  void oneStreamsVolumeFailsThatStreamAlone() throws IOException {
    Path out = top.resolve("out");
    list("fstab", out.resolve("run-7/muons"));
    ArchiveFolder folder = start(out);
    assertThatThrownBy(() -> storeIn(folder))
        .isInstanceOf(PartialFailure.class)
        .hasMessageContaining("is not mounted");
  }
}
