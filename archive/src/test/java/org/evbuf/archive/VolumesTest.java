package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.evbuf.archive.FakeMounts.DISK;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No file counts as archived beneath a volume that isn't mounted, and none passes for empty. */
class VolumesTest {
  private FakeMounts mounts;
  private Path top;
  private Path point;
  private Path kept;
  private Path muons;

  @BeforeEach
  void mountAVolume(@TempDir Path folder) throws IOException {
    top = folder.toRealPath();
    mounts = new FakeMounts(top);
    point = top.resolve("my data");
    mounts.mount(point, DISK);
    kept = mark(point.resolve("kept"));
    muons = kept.resolve("run-7/muons");
  }

  private Path mark(Path folder) throws IOException {
    mounts.marking(folder).forATrial();
    return folder;
  }

  private ArchiveFolder start(Path out) throws IOException {
    return new ArchiveFolder(mounts.volumes(out), OpenFolder::force);
  }

  private static Path storeIn(ArchiveFolder folder) throws IOException {
    return folder.store(Events.batch("muons"));
  }

  private Map<Path, IOException> unreadIn(Path folder) throws IOException {
    return ArchiveListing.of(mounts.volumes(folder)).unread();
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }

  /** By an archiver, a dump, a mover and a replay. */
  private void assertRefused(Path folder, String reason) throws IOException {
    assertThatThrownBy(() -> start(folder)).hasMessageContaining(reason);
    assertThatThrownBy(() -> new Dump(folder)).hasMessageContaining(reason);
    Path other = mark(top.resolve("other"));
    assertThatThrownBy(() -> Mover.between(folder, other)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> new ReplaySource(List.of(folder))).hasMessageContaining(reason);
  }

  private void assertOnlyMuonsAreRefused(String reason) throws IOException {
    ArchiveFolder folder = start(kept);
    assertThatThrownBy(() -> storeIn(folder))
        .isInstanceOf(PartialFailure.class)
        .hasMessageContaining(reason);
    assertThat(folder.store(Events.batch("jets"))).isNotEmptyFile();
    assertThat(unreadIn(kept)).containsOnlyKeys(muons);
    assertThatThrownBy(() -> start(muons)).hasMessageContaining(reason);
  }

  @Test
  void filesFailUntilTheVolumeIsBack() throws IOException {
    ArchiveFolder folder = start(kept);
    mounts.unmount(point);
    assertThatThrownBy(() -> storeIn(folder)).hasMessageContaining("not mounted");
    assertThat(point).isEmptyDirectory();
    mounts.mount(point, DISK);
    assertThat(storeIn(folder)).isNotEmptyFile();
  }

  @Test
  void aStartNeedsNoListToMissAVolume() throws IOException {
    mounts.unmount(point);
    Path link = Files.createSymbolicLink(top.resolve("link"), point);
    for (Path out : List.of(kept, point, link.resolve("kept"))) {
      assertThatThrownBy(() -> start(out)).hasMessageContaining("not mounted");
    }
    assertThat(point).isEmptyDirectory();
    assertRefused(Files.createDirectory(kept), "not mounted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/data ext4 /dev/sda", "/ nfs4 store:/data", "/ tmpfs none", DISK})
  void nothingElseThatIsMountedThereDoes(String what) throws IOException {
    ArchiveFolder running = start(kept);
    mounts.unmount(point);
    mounts.list(point, what);
    Files.createDirectory(kept);
    assertThatThrownBy(() -> storeIn(running)).hasMessageContaining("not mounted");
    assertRefused(kept, "not mounted");
  }

  @Test
  void aMarkerFurtherUpVouchesOnlyForRunsAndStreams() throws IOException {
    mark(point);
    assertRefused(Files.createDirectory(point.resolve("data")), "has no marker");
    storeIn(start(kept));
    assertThat(unreadIn(muons)).isEmpty();
    assertThat(start(kept.resolve("run-8")).store(Events.batch("jets"))).isNotEmptyFile();
  }

  @Test
  void filesThatWentBeneathAVolumeAreNoMarker() throws IOException {
    storeIn(start(kept));
    VolumeMarker.removeFrom(kept);
    Files.createFile(kept.resolve(".evbuf-volume")); // As 0.17.0 marked it.
    assertRefused(kept, "has no marker");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{", "{}", "null"})
  void aDamagedMarkerIsNoneAndCanBeMadeAgain(String content) throws IOException {
    Files.writeString(kept.resolve(VolumeMarker.FILE), content);
    assertRefused(kept, "has no marker");
    assertThat(storeIn(start(mark(kept)))).isNotEmptyFile();
  }

  /** Returns once a new file would get a later change time than any has now. */
  private void awaitTheNextTick() throws IOException {
    Object now = Files.getAttribute(Files.createTempFile(top, "", ""), "unix:ctime");
    await()
        .until(
            () -> !Files.getAttribute(Files.createTempFile(top, "", ""), "unix:ctime").equals(now));
  }

  @Test
  void aMarkerThatIsCopiedBeneathAVolumeCountsForNothing() throws Exception {
    awaitTheNextTick();
    String copy = top.resolve("beneath of my data").toString();
    assertThat(new ProcessBuilder("cp", "-a", kept.toString(), copy).start().waitFor()).isZero();
    mounts.uncover(point);
    assertRefused(kept, "was copied or moved");
  }

  @Test
  void norDoesOneThatIsMovedThere() throws IOException {
    Path spool = mark(top.resolve("spool"));
    mounts.unmount(point);
    Files.move(spool, kept);
    assertRefused(kept, "was copied or moved");
    assertThat(storeIn(start(mark(kept)))).isNotEmptyFile();
  }

  @Test
  void aMarkerHoldsInAContainerAndAfterAChangeOfItsMode() throws IOException {
    awaitTheNextTick();
    Files.setAttribute(kept.resolve(VolumeMarker.FOLDER), "unix:mode", 0775);
    Path inside = Files.move(kept, top.resolve("inside"));
    mounts.list(inside, "/kept xfs /dev/sdb");
    assertThat(storeIn(start(inside))).isNotEmptyFile();
  }

  @Test
  void andOnAFileSystemThatNumbersItsFilesAnew() throws IOException {
    Path file = kept.resolve(VolumeMarker.FILE);
    Files.writeString(file, Files.readString(file).replaceFirst("\"inode\":\\d+", "\"inode\":0"));
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aRunningArchiverGoesOnToANewDiskButNotBack() throws IOException {
    ArchiveFolder running = start(kept);
    long markedMs = System.currentTimeMillis();
    await().until(() -> System.currentTimeMillis() > markedMs);
    mounts.mount(kept, "/ xfs /dev/sdc");
    mark(kept);
    assertThat(storeIn(running)).isNotEmptyFile();
    mounts.unmount(kept);
    assertThatThrownBy(() -> storeIn(running)).hasMessageContaining("not mounted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneStreamsVolumeFailsThatStreamAlone(boolean mountPointGoesToo) throws IOException {
    Files.delete(storeIn(start(kept)));
    mounts.mount(muons, "/ xfs /dev/sdc");
    mark(muons);
    mounts.unmount(muons);
    if (mountPointGoesToo) {
      Files.delete(muons);
    }
    assertOnlyMuonsAreRefused("not mounted");
    assertThat(unreadIn(kept.resolve("run-7"))).containsOnlyKeys(muons);

    mounts.mount(muons, "/ xfs /dev/sdc");
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void soDoesOneThatWasNeverMounted() throws IOException {
    start(kept).store(Events.batch("jets"));
    Files.createDirectory(muons);
    assertOnlyMuonsAreRefused("may not be mounted");
    mark(muons);
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aNewRunsMountPointMayHoldANoteAndOtherMountPoints() throws IOException {
    Files.createDirectories(kept.resolve("run-7/jets"));
    Files.createFile(kept.resolve("run-7/NOT_MOUNTED"));
    assertThatThrownBy(() -> storeIn(start(kept))).hasMessageContaining("may not be mounted");
    assertThat(muons).doesNotExist();
  }

  @Test
  void andOneThatWasOnlySeenWithoutAMarker() throws IOException {
    storeIn(start(kept));
    mounts.mount(muons, "/beneath ext4 /dev/sda");
    assertOnlyMuonsAreRefused("not mounted");
    mounts.unmount(muons);
    assertOnlyMuonsAreRefused("not mounted");
  }

  @Test
  void aStreamsVolumeThatWasMarkedElsewhereIsNamedAtItsFirstUse() throws IOException {
    Files.delete(storeIn(start(kept)));
    mounts.cover(muons);
    VolumeMarker.makeIn(muons, mounts.volumes(muons).mounts());
    assertThat(unreadIn(kept)).isEmpty();
    mounts.uncover(muons);
    assertOnlyMuonsAreRefused("not mounted");
  }

  @Test
  void aStreamsEarlierFolderNoLongerDoes() throws IOException {
    mounts.list(Files.createDirectories(muons), "/ nfs4 store:/muons");
    mark(muons);
    mounts.cover(muons);
    assertThat(storeIn(start(mark(muons).resolve("../..")))).isNotEmptyFile();
    mounts.uncover(muons);
    assertOnlyMuonsAreRefused("not mounted");
  }

  @Test
  void aVolumeThatIsGoneForGoodCanBeGivenUp() throws IOException {
    mounts.mount(muons, "/ xfs /dev/sdc");
    mark(muons);
    mounts.unmount(muons);
    Files.delete(muons);
    String refusal = String.valueOf(unreadIn(kept).get(muons));
    Files.delete(Path.of(refusal.substring(refusal.indexOf("remove ") + "remove ".length())));
    assertThat(storeIn(start(kept))).isNotEmptyFile();
  }

  @Test
  void aLinkMustLeadToAMarkedFolder() throws IOException {
    Path far = top.resolve("far");
    mounts.mount(far, "/ xfs /dev/sdc");
    Files.createDirectories(muons.getParent());
    Files.createSymbolicLink(muons, mark(far));
    assertThat(storeIn(start(kept)).toRealPath()).startsWith(far);
    mounts.unmount(far);
    assertOnlyMuonsAreRefused("not mounted");
    assertThat(far).isEmptyDirectory();
  }

  @Test
  void aLinkedVolumeInsideTheArchiveIsMissedBeforeItsFirstUse() throws IOException {
    Path disk = kept.resolve("disk2");
    mounts.mount(disk, "/ xfs /dev/sdc");
    Files.createDirectories(muons.getParent());
    mark(Files.createSymbolicLink(muons, disk));
    mounts.unmount(disk);
    assertThatThrownBy(() -> storeIn(start(kept))).hasMessageContaining("is not mounted");
    assertThat(disk).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAnArchiveFurtherDown(boolean isMarkedFirst) throws IOException {
    Path tape = top.resolve("tape");
    Path lower = tape.resolve("a");
    mounts.mount(lower, "/ xfs /dev/sdc");
    mark(isMarkedFirst ? lower : tape);
    mark(isMarkedFirst ? tape : lower);
    mounts.unmount(lower);
    Path file = lower.resolve("run-7/muons/0.h5");
    assertThatThrownBy(() -> start(tape).add(file, draft -> draft.write(1)))
        .hasMessageContaining("mounted");
    assertThat(lower).isEmptyDirectory();
  }

  @Test
  void aManifestStaysWhileTheFolderBeneathAStreamIsBoundInItsPlace() throws IOException {
    mounts.mount(muons, "/muons xfs /dev/sdc");
    mark(muons);
    Path file = kept.relativize(storeIn(start(kept)));
    Manifest manifest =
        new Manifest(
            7,
            null,
            null,
            null,
            BigInteger.ZERO,
            true,
            Map.of(),
            List.of(new Manifest.Listed(file.toString(), "muons", 1, 1, "")));
    mounts.uncover(muons);
    assertThatThrownBy(() -> manifest.hasFilesIn(kept.resolve("run-7"), mounts.volumes(kept)))
        .hasMessageContaining("not mounted");
  }

  @Test
  void aMoverTakesAnEmptyMountPointNeitherForItsSourceNorForItsTarget() throws IOException {
    Path spool = mark(top.resolve("spool"));
    Path file = storeIn(start(spool));
    Mover there = Mover.between(spool, mark(top.resolve("tape")));
    Mover back = Mover.between(top.resolve("tape"), spool);
    Files.move(top.resolve("tape"), top.resolve("away"));
    Files.createDirectory(top.resolve("tape"));
    assertThat(there.moveAll().failures()).isOne();
    assertThat(back.moveAll().failures()).isOne();
    assertThat(file).isNotEmptyFile();
  }

  @Test
  void aFolderThatAMoverHasEmptiedStillPasses() throws IOException {
    Path file = storeIn(start(mark(top.resolve("spool"))));
    Files.move(file, Files.createDirectories(muons).resolve(file.getFileName()));
    Shipper shipper = new Shipper("true {file} {name}", Duration.ofMinutes(1));
    Mover mover =
        new Mover(mounts.volumes(kept), new Destination.Remote(shipper), HangWatch.PATIENCE);
    assertThat(mover.moveAll().files()).isOne();
    assertThat(mover.moveAll().failures()).isZero();
  }

  @Test
  void aServicesOwnBindMountsAreNoVolumes() throws IOException {
    storeIn(start(kept));
    mounts.list(kept, "/kept xfs /dev/sdb");
    mounts.list(muons, "/kept/run-7/muons xfs /dev/sdb");
    assertThat(storeIn(start(kept))).isNotEmptyFile();
    assertThat(muons.resolve(ArchiveFolder.PARTIAL)).isEmptyDirectory();
  }

  @Test
  void aVolumeForTheDraftsGetsNoneThatMustBeRenamedOffIt() throws IOException {
    Path drafts = kept.resolve(".partial");
    mounts.mount(drafts, "/ xfs /dev/sdc");
    List<Path> written = new ArrayList<>();
    start(kept).add(muons.resolve("file"), draft -> written.add(draft.path));
    assertThat(written).singleElement().matches(draft -> !draft.startsWith(drafts));
  }

  @Test
  void aVolumeThatGoesWhileADraftIsWrittenFailsIt() throws IOException {
    ArchiveFolder folder = start(kept);
    assertThatThrownBy(() -> folder.add(muons.resolve("0.h5"), draft -> mounts.unmount(point)))
        .isInstanceOf(IOException.class);
    assertThat(point).isEmptyDirectory();
  }

  @Test
  void soDoesOneThatIsThereForEveryLookAndForNoWrite() throws IOException {
    ArchiveFolder folder = start(kept);
    ArchiveFolder.Content landingBeneath =
        draft -> {
          Path beneath = top.resolve("beneath of my data").resolve(point.relativize(draft.path));
          Files.createDirectories(beneath.getParent());
          Files.move(draft.path, beneath);
          // Only so that it reads back.
          Files.createSymbolicLink(draft.path, beneath);
          mounts.uncover(point);
          Files.createDirectories(muons);
        };
    assertThatThrownBy(() -> folder.add(muons.resolve("0.h5"), landingBeneath))
        .hasMessageContaining("not mounted all the while");
    assertThat(filesIn(point)).isEmpty();
  }

  /** The check finds the same if the register was away just while it was read. */
  @Test
  void soDoesAStreamsVolumeThatTheCheckHasMissed() throws IOException {
    ArchiveFolder.Content missed = draft -> new FolderRegister(kept).addVolume(muons, "absent");
    assertThatThrownBy(() -> start(kept).add(muons.resolve("0.h5"), missed))
        .hasMessageContaining("not mounted all the while");
    assertThat(muons).doesNotExist();
  }

  @Test
  void syncsReachAVolumeThatIsCoveredMeanwhile() throws IOException {
    Files.createDirectories(top.resolve("beneath of my data").resolve(point.relativize(muons)));
    Path file = muons.resolve("0.h5");
    List<Path> synced = new ArrayList<>();
    ArchiveFolder.Sync whileAway =
        folder -> {
          if (synced.isEmpty()) {
            mounts.unmount(point);
          }
          assertThat(folder.read(folder.path().relativize(file))).isPresent();
          folder.force();
          synced.add(folder.path());
        };
    new ArchiveFolder(mounts.volumes(kept), whileAway).add(file, draft -> draft.write(1));
    assertThat(synced).containsExactly(muons, muons.getParent(), kept);
    mounts.mount(point, DISK);
    assertThat(file).isNotEmptyFile();
  }

  @Test
  void anOpenFolderIsSyncedThoughItsPathLeadsNowhere() throws IOException {
    try (OpenFolder open = OpenFolder.at(kept)) {
      mounts.unmount(point);
      assertThatThrownBy(() -> OpenFolder.force(kept)).isInstanceOf(IOException.class);
      open.force();
    }
  }

  @Test
  void aPathThroughAMissingFolderMakesNothingBeneathAVolume() throws IOException {
    mounts.unmount(point);
    Files.createSymbolicLink(top.resolve("link"), point);
    Path dotted = top.resolve("missing/../link/kept");
    assertThatThrownBy(() -> start(dotted)).hasMessageContaining("leads nowhere");
    assertThatThrownBy(() -> mark(dotted)).hasMessageContaining("leads nowhere");
    assertThat(point).isEmptyDirectory();
  }
}
