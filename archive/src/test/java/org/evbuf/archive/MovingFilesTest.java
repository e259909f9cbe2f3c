package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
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

  private Mover moverThatSyncsBy(ArchiveFolder.Sync sync) throws IOException {
    return new Mover(kept, new ArchiveFolder(tape, sync));
  }

  private List<Long> eventsOnTape() throws IOException {
    return new ArrayList<>(new ReplaySource(List.of(tape)).nextSlice());
  }
}
