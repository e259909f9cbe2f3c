package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command's exit code counts only if nothing has disturbed it, and never frees an only copy. */
class ShipperTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path kept;
  @TempDir Path store;

  private Shipper shipper(String command) {
    return new Shipper("cd " + store + "; : {file} {name}; " + command, PATIENCE);
  }

  private void ship(String command) throws IOException {
    shipper(command).ship(kept.resolve("file"), Path.of("name"));
  }

  @BeforeEach
  void markTheFolder() throws IOException {
    Events.marked(kept);
  }

  @Test
  void theCommandIsOutOfTheReachOfTheArchiversTerminal() throws IOException {
    ship("cut -d' ' -f6 /proc/$$/stat /proc/" + ProcessHandle.current().pid() + "/stat >sessions");
    assertThat(Files.readAllLines(store.resolve("sessions"))).hasSize(2).doesNotHaveDuplicates();
  }

  /** As a service manager does, it signals all the command's processes. */
  @Test
  void aCommandThatExitsWithZeroAtASignalHasFailed() {
    String command =
        "trap 'exit 0' TERM; [ $PPID = %d ] || kill $PPID; kill $$"
            .formatted(ProcessHandle.current().pid());
    assertThatThrownBy(() -> ship(command)).hasMessageContaining("exit code 143");
  }

  @Test
  void theCommandsOutputGoesThroughTheArchiversLog() throws IOException {
    PrintStream usual = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, ISO_8859_1));
    try {
      ship("echo said; echo warned >&2");
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> assertThat(log.toString(ISO_8859_1)).contains("said", "warned"));
    } finally {
      System.setErr(usual);
    }
  }

  @Test
  void aCommandWithLettersThatJavaCouldNotDecodeIsRefused() {
    assertThatThrownBy(() -> shipper("echo donn" + (char) 0xfffd + "es"))
        .hasMessageContaining("set LC_ALL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "test -e {name} || cp {file} {name}",
        "cp {file} new; mv new {name}",
        "cat {file} >{name}"
      })
  void aFileThatALinkShowsInTheStorageStaysThere(String command) throws IOException {
    Path behindFolder = Events.store(store, "muons", LongStream.of(1), 1);
    Path behindFile = Events.store(store, "jets", LongStream.of(1), 1);
    Path hardLinked = Events.store(store, "jets", LongStream.of(2), 1);
    Files.createDirectories(kept.resolve("run-7/jets"));
    Files.createSymbolicLink(kept.resolve("run-7/muons"), store.resolve("run-7/muons"));
    Files.createSymbolicLink(kept.resolve(store.relativize(behindFile)), behindFile);
    Files.createLink(kept.resolve(store.relativize(hardLinked)), hardLinked);
    Mover.Totals totals = Mover.shipping(kept, shipper(command)).moveAll();
    for (Path file : List.of(behindFolder, behindFile, hardLinked)) {
      ArchiveFile.open(file).close();
    }
    assertThat(List.of(totals.files(), totals.failures())).containsExactly(2L, 1L);
  }

  @Test
  void aFileKeepsItsNameIfTheCommandFails() throws IOException {
    Path file = Events.store(kept, "muons", LongStream.of(1), 1);
    assertThat(Mover.shipping(kept, shipper("false")).moveAll().failures()).isOne();
    assertThat(file).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "wait"})
  void noUploadOutlivesACommandThatFailsOrTimesOut(String ending) throws IOException {
    String command =
        "cd %s; : {file} {name}; (timeout 100 sh -c 'echo $$ >new; mv new pid; exec sleep 100' &); until test -e pid; do sleep 0.05; done; sleep 100 & %s"
            .formatted(store, ending);
    Shipper shipper = new Shipper(command, Duration.ofSeconds(5));
    assertThatThrownBy(() -> shipper.ship(kept.resolve("file"), Path.of("name")))
        .isInstanceOf(IOException.class);
    long upload = Long.parseLong(Files.readString(store.resolve("pid")).strip());
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> ProcessHandle.of(upload).flatMap(each -> each.info().command()).isEmpty());
  }

  @Test
  void aFileIsLeftToAnUploadThatHasOutlivedItsMover() throws Exception {
    Path leaving = Leaving.begin(Events.store(kept, "muons", LongStream.of(1), 1));
    Process upload = new ProcessBuilder("sh", "-c", "read -r line", leaving.toString()).start();
    Mover mover = Mover.shipping(kept, shipper("true"));
    assertThat(mover.moveAll().failures()).isOne();
    assertThat(leaving).exists();
    upload.getOutputStream().close();
    upload.waitFor();
    assertThat(mover.moveAll().files()).isOne();
  }

  /** While the first file is shipped, a rival renames the second, or its volume goes away. */
  @ParameterizedTest
  @ValueSource(
      strings = {"for f in $other/*.h5; do mv $f $f.0.leaving.h5; done", "mv $other $other.away"})
  void aFileThatVanishesInMidPassIsNotTakenForMoved(String meanwhile, @TempDir Path volumes)
      throws IOException {
    for (String stream : List.of("jets", "muons")) {
      Files.createSymbolicLink(
          Files.createDirectories(kept.resolve("run-7")).resolve(stream),
          Events.marked(volumes.resolve(stream)));
      Events.store(kept, stream, LongStream.of(1), 1);
    }
    String command =
        "case {name} in *jets*) other=%1$s/muons;; *) other=%1$s/jets;; esac; %2$s"
            .formatted(volumes, meanwhile);
    Mover.Totals totals = Mover.shipping(kept, shipper(command)).moveAll();
    assertThat(List.of(totals.files(), totals.failures())).containsExactly(1L, 1L);
  }

  @Test
  void storageThatRefusesOneStreamPausesNoOther() throws IOException {
    ArchiveFolder folder = new ArchiveFolder(kept);
    folder.shipWith(shipper("false"));
    assertThatThrownBy(() -> folder.store(Events.batch("jets"))).isInstanceOf(PartialFailure.class);
    assertThatThrownBy(() -> folder.store(Events.batch("muons")))
        .isExactlyInstanceOf(IOException.class);
  }

  @Test
  void oneCommandRunsAtATime() throws Exception {
    ArchiveFolder folder = new ArchiveFolder(kept);
    folder.shipWith(shipper("mkdir busy; until test -e go; do sleep 0.05; done; rmdir busy"));
    FutureTask<Path> first = new FutureTask<>(() -> folder.store(Events.batch("jets")));
    FutureTask<Path> second = new FutureTask<>(() -> folder.store(Events.batch("muons")));
    new Thread(first).start();
    await().atMost(PATIENCE).until(() -> Files.exists(store.resolve("busy")));
    Thread other = new Thread(second);
    other.start();
    await()
        .atMost(PATIENCE)
        .until(() -> second.isDone() || other.getState() == Thread.State.WAITING);
    Files.createFile(store.resolve("go"));
    assertThat(first).succeedsWithin(PATIENCE);
    assertThat(second).succeedsWithin(PATIENCE);
  }
}
