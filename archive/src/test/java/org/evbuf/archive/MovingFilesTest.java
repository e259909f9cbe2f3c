package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.evbuf.protocol.StoredEvent.Condition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive goes to another file system while it is being filled. */
class MovingFilesTest {
  private static final int FILES = 200;

  @TempDir Path kept;

  @TempDir(factory = InMemory.class)
  Path tape;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "evbuf");
    }
  }

  @BeforeEach
  void markFolders() throws IOException {
    Events.marked(kept);
    Events.marked(tape);
  }

  @Test
  void aCommandThatFailsAfterRemovingItsFileIsAFailure() throws IOException {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    byte[] bytes = Files.readAllBytes(file);
    Shipper shipper = new Shipper("gzip {file}; false {name}", Duration.ofMinutes(1));
    assertThat(Mover.shipping(kept, shipper).moveAll().failures()).isOne();
    assertThat(file).hasBinaryContent(bytes);
  }

  /** The snapshot is what a mover leaves if it is killed at that moment. */
  @ParameterizedTest
  @ValueSource(strings = {"gzip {file}", "rm {file}", ": >{file}"})
  void aMoverThatIsKilledDuringSuchACommandLosesNothing(String step) throws IOException {
    Path spool = kept.resolve("spool");
    Path file = Events.store(spool, "muons", LongStream.of(1), 1);
    byte[] bytes = Files.readAllBytes(file);
    Path snapshot = kept.resolve("snapshot");
    String command = "%s; cp -a %s %s; false {name}".formatted(step, spool, snapshot);
    Mover.shipping(spool, new Shipper(command, Duration.ofMinutes(1))).moveAll();

    new Marking(snapshot).forATrial();
    Shipper upload = new Shipper("install -D {file} " + tape + "/{name}", Duration.ofMinutes(1));
    assertThat(Mover.shipping(snapshot, upload).moveAll().files()).isOne();
    assertThat(tape.resolve(spool.relativize(file))).hasBinaryContent(bytes);
    assertThat(snapshot.resolve("run-7/muons")).isDirectoryNotContaining("glob:**.h5{,.partial}");
  }

  @Test
  void aSpoolThatTakesNoCopyKeepsItsFileUntilAnUploadSucceeds() throws IOException {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    byte[] bytes = Files.readAllBytes(file);
    String command =
        "echo {file} >%1$s/used; gzip {file}; mv {file}.gz %1$s/staged.gz; test -e %1$s/up; : {name}; gunzip %1$s/staged.gz"
            .formatted(tape);
    Destination storage =
        new Destination.Remote(new Shipper(command, Duration.ofMinutes(1)), 1L << 60);
    Mover mover = new Mover(new Volumes(kept), storage, HangWatch.PATIENCE);
    assertThat(mover.moveAll().failures()).isOne();
    assertThat(file).hasBinaryContent(bytes);

    Files.createFile(tape.resolve("up"));
    assertThat(mover.moveAll().files()).isOne();
    assertThat(tape.resolve("staged")).hasBinaryContent(bytes);
    assertThat(tape.resolve("used")).content().doesNotStartWith(kept.toString());
    assertThat(file).doesNotExist();
  }

  @Test
  void soDoesOneBesideATemporaryFolderThatTakesNoneEither() throws IOException {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    byte[] bytes = Files.readAllBytes(file);
    String command = "mv {file} %1$s/staged; test -e %1$s/up; : {name}".formatted(tape);
    Destination storage =
        new Destination.Remote(new Shipper(command, Duration.ofMinutes(1)), 1L << 60);
    Mover mover = new Mover(new Volumes(kept), storage, HangWatch.PATIENCE);
    String usual = System.setProperty("java.io.tmpdir", tape.resolve("absent").toString());
    try {
      assertThat(mover.moveAll().failures()).isOne();
      assertThat(file).hasBinaryContent(bytes);
      Files.createFile(tape.resolve("up"));
      assertThat(mover.moveAll().files()).isOne();
    } finally {
      System.setProperty("java.io.tmpdir", usual);
    }
    assertThat(tape.resolve("staged")).hasBinaryContent(bytes);
  }

  @Test
  void aFolderThatGoesAwayDuringAPassIsAFailure() throws IOException {
    Path spool = kept.resolve("spool");
    Events.store(spool, "muons", LongStream.of(1), 1);
    Events.store(spool, "muons", LongStream.of(2), 1);
    String command = "cp {file} %s/$(basename {name}); mv %s %s/away".formatted(tape, spool, kept);
    Mover mover = Mover.shipping(spool, new Shipper(command, Duration.ofMinutes(1)));
    assertThat(mover.moveAll().failures()).isPositive();
  }

  @Test
  void twoMoversMoveEveryFileWhileMoreAreAdded() throws Exception {
    Mover one = Mover.between(kept, tape);
    Mover other = Mover.between(kept, tape);
    one.start();
    FutureTask<Void> filling =
        new FutureTask<>(
            () -> {
              for (long event = 0; event < FILES; event++) {
                Events.store(kept, "s" + event % 4, LongStream.of(event), 1);
              }
              return null;
            });
    new Thread(filling).start();
    while (!filling.isDone()) {
      other.moveAll();
    }
    filling.get();
    assertThat(one.finish().failures()).isZero();
    assertThat(eventsOnTape()).isEqualTo(LongStream.range(0, FILES).boxed().toList());
    assertThat(kept.resolve("run-7/s0")).isEmptyDirectory();
  }

  /** This is the file that mv would lose. */
  @Test
  void aFileThatComesBetweenTheCopyAndTheRemovalIsMovedToo() throws Exception {
    Events.store(kept, "muons", LongStream.of(1), 1);
    AtomicBoolean came = new AtomicBoolean();
    Mover mover =
        moverThatSyncsBy(
            folder -> {
              if (!came.getAndSet(true)) {
                Events.store(kept, "muons", LongStream.of(2), 1);
              }
            });
    mover.moveAll();
    Events.store(kept, "muons", LongStream.of(3), 1);
    mover.moveAll();
    assertThat(eventsOnTape()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aFileStaysUntilItsCopyIsDurable() throws Exception {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    Mover failing =
        moverThatSyncsBy(
            folder -> {
              throw new IOException("Input/output error");
            });
    assertThat(failing.moveAll()).isEqualTo(new Mover.Totals(0, 0, 1));
    long bytes = Files.size(file);
    assertThat(Mover.between(kept, tape).moveAll()).isEqualTo(new Mover.Totals(1, bytes, 0));
    assertThat(file).doesNotExist();
  }

  @Test
  void anotherFileOfTheSameNameIsLeftAloneAndHoldsUpNoOther() throws Exception {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    Path next = Events.store(kept, "muons", LongStream.of(2), 1);
    Path other = Files.createDirectories(tape.resolve("run-7/muons")).resolve(file.getFileName());
    Files.writeString(other, "other");
    assertThat(Mover.between(kept, tape).moveAll().failures()).isOne();
    assertThat(other).hasContent("other");
    assertThat(file).exists();
    assertThat(next).doesNotExist();
  }

  @Test
  void aFileIsNeverTakenForItsOwnCopy() throws Exception {
    Events.store(tape, "muons", LongStream.of(1), 1);
    Files.createSymbolicLink(kept.resolve("run-7"), tape.resolve("run-7"));
    assertThat(Mover.between(kept, tape).moveAll().failures()).isPositive();
    assertThat(eventsOnTape()).containsExactly(1L);
    assertThatThrownBy(() -> Mover.between(tape, kept.resolve("run-7/new")))
        .hasMessageContaining("one folder holds the other");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 99})
  void aFileThatIsStillBeingCopiedInStaysUntilItIsWhole(int percent) throws Exception {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    byte[] whole = Files.readAllBytes(file);
    int part = whole.length * percent / 100;
    Mover mover = Mover.between(kept, tape);
    try (OutputStream copying = Files.newOutputStream(file)) {
      copying.write(whole, 0, part);
      mover.moveAll();
      copying.write(whole, part, whole.length - part);
    }
    mover.moveAll();
    assertThat(tape.resolve(kept.relativize(file))).hasBinaryContent(whole);
  }

  @Test
  void filesThatALinkShowsAgainStayWhereTheyWereMovedTo() throws Exception {
    Path moved = Events.store(tape, "muons", LongStream.of(1), 1);
    Files.createSymbolicLink(kept.resolve("older"), tape);
    Mover.between(kept, tape).moveAll();
    assertThat(moved).exists();
  }

  @Test
  void aMoverLeavesTheFileThatAnotherIsShipping() throws Exception {
    Path leaving = Leaving.begin(Events.store(kept, "muons", LongStream.of(1), 1));
    try (FileChannel shipping = FileChannel.open(leaving, StandardOpenOption.WRITE)) {
      shipping.lock();
      assertThat(Mover.between(kept, tape).moveAll().files()).isZero();
    }
    assertThat(leaving).exists();
  }

  @Test
  void readersFindTheFileOfAMoverThatWasStopped() throws Exception {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    Leaving.begin(file);
    assertThat(file.getParent()).isDirectoryContaining("glob:**.h5");
    Mover.between(kept, tape).moveAll();
    assertThat(tape.resolve(kept.relativize(file))).exists();
  }

  @Test
  void theFileOfAMoverThatWasKilledIsMovedAgain() throws Exception {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    Files.move(file, Path.of(file + "." + UUID.randomUUID() + ".leaving"));
    Mover.between(kept, tape).moveAll();
    assertThat(eventsOnTape()).containsExactly(1L);
    assertThat(file.getParent()).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"run-7", "run-7/muons"})
  void aRunOrAStreamMayLieOnAnotherFileSystem(String level) throws Exception {
    Files.createDirectories(kept.resolve(level).getParent());
    Files.createSymbolicLink(kept.resolve(level), tape);
    Events.store(kept, "muons", LongStream.of(1), 1);
    assertThat(eventsOnTape()).containsExactly(1L);
  }

  /** Several streams of a copier fill it, and one has yet to write a fragment, or a table. */
  @ParameterizedTest
  @ValueSource(strings = {"payload", "\1\0\0\0OHDR"})
  void aFileWithAHoleStays(String unwritten) throws Exception {
    new Dump(kept).add(List.of(Events.stored(5, "payload", Condition.INTACT)));
    Path file = new ReplaySource(List.of(kept)).files.get(0).path();
    String whole = Files.readString(file, ISO_8859_1);
    Files.writeString(file, whole.replace(unwritten, "\0" + unwritten.substring(1)), ISO_8859_1);
    assertThat(Mover.between(kept, tape).moveAll()).isEqualTo(new Mover.Totals(0, 0, 1));
    Files.writeString(file, whole, ISO_8859_1);
    assertThat(Mover.between(kept, tape).moveAll().files()).isOne();
  }

  @Test
  void aCompressedFileIsMoved(@TempDir Path first) throws Exception {
    H5py.require();
    Path file = Events.store(first, "muons", LongStream.range(0, 5_000), 2);
    String packed = kept.resolve("packed.h5").toString();
    assertThat(
            new ProcessBuilder("h5repack", "-f", "GZIP=1", file.toString(), packed)
                .start()
                .waitFor())
        .isZero();
    assertThat(Mover.between(kept, tape).moveAll().files()).isOne();
  }

  @Test
  void aFileArrivesUnderItsOwnPathWhateverLinksLeadToIt() throws Exception {
    Path name = kept.relativize(Events.store(kept, "muons", LongStream.of(1), 1));
    Files.move(kept.resolve("run-7"), kept.resolve("disk"));
    for (int link = 0; link < 100; link++) {
      Files.createSymbolicLink(kept.resolve("run-" + link), Path.of("disk"));
    }
    Files.createSymbolicLink(kept.resolve("previous"), Path.of("removed"));
    Files.createSymbolicLink(kept.resolve("all"), kept);
    assertThat(Mover.between(kept, tape).moveAll().failures()).isZero();
    assertThat(tape.resolve(name)).exists();
  }

  /** The walk had passed the run's own folder before the file came, and then finds it by a link. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatOnlyALinkLedTo(boolean elsewhere, @TempDir Path volume) throws Exception {
    if (elsewhere) {
      Files.createSymbolicLink(kept.resolve("run-7"), Events.marked(volume));
    }
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    Path link = Files.createSymbolicLink(kept.resolve("latest"), Path.of("run-7"));
    Path listed = link.resolve("muons").resolve(file.getFileName());
    assertThat(Mover.between(kept, tape).move(List.of(listed))).isTrue();
    assertThat(tape.resolve(kept.relativize(file))).exists();
  }

  @Test
  void anUncheckedFailureHoldsUpNoOtherFile() throws Exception {
    Events.store(kept, "muons", LongStream.of(1), 1);
    Files.writeString(
        Files.createDirectory(kept.resolve("run-7/_manifests")).resolve("a.json"), "{}");
    Mover mover = Mover.between(kept, tape);
    mover.start();
    assertThat(mover.finish()).matches(totals -> totals.files() == 1 && totals.failures() == 1);
  }

  @Test
  void aMoveThatHangsIsAFailureAndHoldsUpNoStop() throws Exception {
    Events.store(kept, "muons", LongStream.of(1), 1);
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    Destination frozen = new Destination.Folder(new ArchiveFolder(tape, folder -> thaw.join()));
    Mover mover = new Mover(new Volumes(kept), frozen, Duration.ofMillis(200));
    mover.start();
    FutureTask<Mover.Totals> stop = new FutureTask<>(mover::finish);
    new Thread(stop).start();
    try {
      assertThat(stop).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(new Mover.Totals(0, 0, 1));
    } finally {
      thaw.complete(null);
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> mover.totals().files() == 1);
  }

  @Test
  void aStreamsOwnFullVolumeFailsThatStreamAlone() throws Exception {
    Path stream = Files.createSymbolicLink(kept.resolve("run-7"), tape);
    ArchiveFolder.Content tooMuch =
        draft -> {
          throw new IOException("No space left on device");
        };
    assertThatThrownBy(() -> new ArchiveFolder(kept).add(stream.resolve("file"), tooMuch))
        .isInstanceOf(PartialFailure.class);
  }

  /** Root may read any folder, so a link that leads nowhere stands for what can't be read. */
  @Test
  void aVolumesLostAndFoundIsNoPartOfTheArchive() throws Exception {
    Events.store(kept, "muons", LongStream.of(1), 1);
    for (Path root : List.of(kept, tape)) {
      Files.createSymbolicLink(
          Files.createDirectory(root.resolve("lost+found")).resolve("#12"), root.resolve("a/b"));
    }
    assertThat(Mover.between(kept, tape).moveAll().failures()).isZero();
    assertThat(eventsOnTape()).containsExactly(1L);
  }

  private Mover moverThatSyncsBy(ArchiveFolder.Sync sync) throws IOException {
    return new Mover(
        new Volumes(kept),
        new Destination.Folder(new ArchiveFolder(tape, sync)),
        HangWatch.PATIENCE);
  }

  private List<Long> eventsOnTape() throws IOException {
    return new ArrayList<>(new ReplaySource(List.of(tape)).nextSlice());
  }
}
