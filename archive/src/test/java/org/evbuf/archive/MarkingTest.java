package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.evbuf.archive.FakeMounts.DISK;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No marker is made, or left, beneath a volume. */
class MarkingTest {
  private FakeMounts mounts;
  private Path top;
  private Path point;
  private Path kept;

  @BeforeEach
  void makeAMountPoint(@TempDir Path folder) throws IOException {
    top = folder.toRealPath();
    mounts = new FakeMounts(top);
    point = Files.createDirectory(top.resolve("my data"));
    kept = point.resolve("kept");
  }

  private Marking.Marked mark(String code) throws IOException {
    return mounts.marking(kept).on(point, code);
  }

  private String askedCode() {
    String refusal = String.valueOf(catchThrowable(() -> mark("")));
    assertThat(refusal).contains("--confirm");
    return refusal.substring(refusal.lastIndexOf(' ') + 1);
  }

  @Test
  void aStartScriptMarksNothingWhileTheVolumeIsAbsent() throws IOException {
    assertThatThrownBy(() -> mark("")).hasMessageContainingAll("not mounted", "/dev/sda, at /");
    mounts.mount(point, DISK);
    assertThat(mark("").isNew()).isTrue();
    assertThat(mark("").isNew()).isFalse();
    mounts.unmount(point);
    assertThatThrownBy(() -> mark("")).hasMessageContaining("not mounted");
    assertThat(point).isEmptyDirectory();
  }

  @Test
  void aMountPointThatIsBoundOntoItselfIsNoVolume() throws IOException {
    mounts.list(point, point.toString().replace(" ", "\\040") + " ext4 /dev/sda");
    assertThatThrownBy(() -> mark("")).hasMessageContaining("not mounted");
  }

  @Test
  void aMountPointMayBeNamedThroughALink() throws IOException {
    mounts.mount(point, DISK);
    Path link = Files.createSymbolicLink(top.resolve("mnt"), point);
    assertThat(mounts.marking(link.resolve("kept")).on(link, "").folder()).isEqualTo("" + kept);
  }

  @Test
  void aSubvolumeIsAWholeVolume() throws IOException {
    mounts.list(point, "/@data btrfs /dev/sdb");
    Path table = top.resolve("mounts");
    Files.writeString(table, Files.readString(table).replace("sdb rw", "sdb rw,subvol=/@data"));
    assertThat(mark("").isNew()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/data xfs /dev/sdb", "/ nfs4 store:/data", "/ virtiofs data"})
  void whatMayShowAFolderBeneathNeedsACodeThatFitsNoOther(String what) throws IOException {
    mounts.mount(point, what);
    String code = askedCode();
    assertThat(mark(code).isNew()).isTrue();
    assertThat(mark("").isNew()).isFalse();
    mounts.uncover(point);
    assertThatThrownBy(() -> mark(code)).hasMessageContaining("--confirm");
    assertThat(point).isEmptyDirectory();
  }

  @Test
  void soDoesAUserWhoCannotLookBeneath() throws IOException {
    mounts.isRoot = false;
    mounts.mount(point, DISK);
    assertThat(mark(askedCode()).isNew()).isTrue();
  }

  @Test
  void aCopyThatTakesAFoldersPlaceTakesItsMarker() throws Exception {
    mounts.mount(point, "/old xfs /dev/sdc");
    mark(askedCode());
    mounts.unmount(point);
    Path disk = Files.createDirectory(top.resolve("disk"));
    mounts.list(disk, "/ xfs /dev/sdc");
    Path original =
        Files.move(top.resolve("volume of my data"), disk.resolve("old")).resolve("kept");
    mounts.mount(point, DISK);
    assertThat(new ProcessBuilder("cp", "-a", "" + original, "" + kept).start().waitFor()).isZero();
    mark("");
    assertThat(VolumeMarker.isIn(original)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/marked-volume-covers-a-marked-folder.md",
      withExceptions = AssertionError.class)
  void aStopgapDoesNotPassOnceItsVolumeHasBeenBack() throws IOException {
    mounts.mount(point, DISK);
    mark("");
    mounts.unmount(point);
    mounts.marking(kept).on(Path.of("/"), "");
    mounts.mount(point, DISK);
    mounts.volumes(kept).requireToWrite(kept);
    mounts.unmount(point);
    assertThatThrownBy(() -> mounts.volumes(kept).requireToWrite(kept))
        .hasMessageContaining("not mounted");
  }

  @Test
  void anOlderArchivesFoldersAreRegisteredOrReported() throws IOException {
    mounts.mount(point, DISK);
    Path file =
        Files.createFile(Files.createDirectories(kept.resolve("run-7/jets")).resolve("a.h5"));
    Files.createDirectories(kept.resolve("run-7/muons"));
    mounts.mount(kept.resolve("run-8"), "/ xfs /dev/sdc");
    assertThat(mark("").refusals())
        .satisfiesExactly(
            first -> assertThat(first).contains("run-7/muons has no archive's files"),
            second -> assertThat(second).contains("run-8 has no marker"));
    Files.delete(file);
    assertThat(mounts.volumes(kept).require(file.getParent()).top()).isEqualTo(kept);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/marking-shuts-the-archiver-out.md",
      withExceptions = AssertionError.class)
  void anotherUserCanReachAFolderWhoseParentMarkingHasMade() throws IOException {
    mounts.mount(point, DISK);
    Path parent = point.resolve("halden");
    mounts.marking(parent.resolve("kept")).on(point, "");
    assertThat(Files.getPosixFilePermissions(parent)).contains(PosixFilePermission.OTHERS_EXECUTE);
  }

  /** Takes a mount point, and the folder to mark on it. */
  public static void main(String[] paths) throws IOException {
    new Marking(Path.of(paths[1])).on(Path.of(paths[0]), "");
  }

  @Test
  void rootTakesTheMarkerFromAFolderThatTheVolumeHides() throws Exception {
    assumeTrue(inOwnMounts("true") == 0, "this user may mount");
    new Marking(kept).forATrial();
    Path file = Files.createFile(kept.resolve("a.h5"));
    String script =
        """
        mount -t tmpfs volume "$1"
        mount --bind "$1" "$1"
        for twice in 1 2; do "$2" -cp "$3" org.evbuf.archive.MarkingTest "$1" "$1/kept"; done
        test -e "$1/kept/.evbuf-archive/marker"
        """;
    assertThat(inOwnMounts(script)).isZero();
    assertThatThrownBy(() -> new ArchiveFolder(kept)).hasMessageContaining("not mounted");
    assertThat(file).exists();
  }

  @Test
  void alsoIfTheNewFolderIsReachedByALink() throws Exception {
    assumeTrue(inOwnMounts("true") == 0, "this user may mount");
    new Marking(kept).forATrial();
    String script =
        """
        mount -t tmpfs volume "$1"
        mount --bind "$1" "$1"
        mkdir "$1/kept-2027"
        ln -s kept-2027 "$1/kept"
        for twice in 1 2; do "$2" -cp "$3" org.evbuf.archive.MarkingTest "$1" "$1/kept"; done
        test -e "$1/kept/.evbuf-archive/marker"
        """;
    assertThat(inOwnMounts(script)).isZero();
    assertThatThrownBy(() -> new ArchiveFolder(kept)).hasMessageContaining("not mounted");
  }

  private int inOwnMounts(String script) throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(
                List.of("unshare", "--mount", "sh", "-ec", script, "sh", "" + point, java, classes))
            .redirectErrorStream(true)
            .start();
    process.getInputStream().transferTo(System.err);
    return process.waitFor();
  }
}
