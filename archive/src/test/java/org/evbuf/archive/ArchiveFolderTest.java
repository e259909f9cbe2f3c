package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evbuf.archive.Events.event;
import static org.evbuf.archive.Events.whole;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Limits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveFolderTest {
  @TempDir Path out;

  private static Event emptyEvent() {
    return event(whole(1, 1), List.of(new Fragment(1, 0, new byte[0])));
  }

  private Path store(List<Event> events) throws IOException {
    Batch batch = new Batch(Batch.Key.allOf(events.get(0).grant()).get(0), 0);
    events.forEach(batch::add);
    return new ArchiveFolder(out).store(batch);
  }

  @BeforeEach
  void markTheFolder() throws IOException {
    Events.marked(out);
  }

  @Test
  void fragmentsReadBackByteForByteInUnsignedOrder() throws Exception {
    H5py.require();
    Random random = new Random(1);
    List<Event> events = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (long number : new long[] {0, 1, Long.MAX_VALUE, Long.MIN_VALUE, -1}) {
      List<Fragment> fragments = new ArrayList<>();
      for (int subdetector = 0; subdetector < 40; subdetector++) {
        boolean giant = number == 1 && subdetector == 9;
        byte[] value = new byte[giant ? Limits.MAX_FRAGMENT_BYTES : random.nextInt(4) * 999];
        random.nextBytes(value);
        fragments.add(new Fragment(number, subdetector, value));
        expected.add(H5py.line(7, "_default", number, subdetector, value));
      }
      events.add(0, event(whole(number, 40), fragments));
    }
    store(events);
    assertThat(H5py.fragments(out)).isEqualTo(expected);
  }

  @Test
  void emptyMissingAndLeftOutDifferAndTheEventsHistoryIsKept() throws Exception {
    H5py.require();
    int[] missing = {1};
    int[] leftOut = {2};
    Grant grant =
        new Grant(
            Limits.MAX_RUN,
            5,
            1,
            2,
            10,
            3,
            Incomplete.TIMED_OUT,
            missing,
            leftOut,
            true,
            Optional.empty(),
            List.of(),
            false,
            0,
            true,
            0);
    Path file = store(List.of(event(grant, List.of(new Fragment(5, 0, new byte[0])))));
    assertThat(file).hasParent(out.resolve("run-4294967295/_quarantined"));
    assertThat(
            H5py.run(
                out,
                """
                file = h5py.File(next(folder.rglob("*.h5")))
                print(file.attrs["format_version"], file.attrs["run"], file.attrs["stream"].decode())
                for name in "state", "incomplete", "quarantined", "filter_attempts", "archive_attempt":
                    print(name, file[name][:].tolist())
                print(list(read_events(folder))[0][4])
                """))
        .containsExactly(
            "1 4294967295 _quarantined",
            "state [[0, 1, 2]]",
            "incomplete [3]",
            "quarantined [1]",
            "filter_attempts [10]",
            "archive_attempt [2]",
            "{0: b''}");
  }

  @Test
  void readerSkipsARepeatAndNoticesDamage() throws Exception {
    H5py.require();
    byte[] value = {'p', 'a', 'y', 'l', 'o', 'a', 'd'};
    List<Event> events = List.of(event(whole(1, 1), List.of(new Fragment(1, 0, value))));
    Path first = store(events);
    Path repeat = store(events);
    assertThat(H5py.fragments(out)).containsExactly(H5py.line(7, "_default", 1, 0, value));

    Files.delete(repeat);
    Files.writeString(
        first, Files.readString(first, ISO_8859_1).replace("payload", "paylord"), ISO_8859_1);
    assertThatThrownBy(() -> H5py.fragments(out)).hasMessageContaining("event 1 is damaged");
  }

  @Test
  void eventWithAFragmentUnaccountedForIsRefused() {
    assertThatThrownBy(() -> event(whole(1, 2), List.of(new Fragment(1, 0, new byte[1]))))
        .hasMessageContaining("only 1 of its 2");
  }

  @Test
  void h5repackRewritesAFileInAnyLayout() throws Exception {
    H5py.require();
    byte[] value = new byte[100_000];
    Path file = store(List.of(event(whole(1, 1), List.of(new Fragment(1, 0, value)))));
    for (String options : List.of("-f GZIP=1", "-l data:CHUNK=4096", "-f data:FLET", "-L")) {
      Path folder = Files.createDirectories(out.resolve(options).resolve("_default"));
      List<String> command = new ArrayList<>(List.of(("h5repack " + options).split(" ")));
      command.addAll(List.of(file.toString(), folder.resolve("copy.h5").toString()));
      assertThat(new ProcessBuilder(command).start().waitFor()).as(options).isZero();
      assertThat(H5py.fragments(folder)).containsExactly(H5py.line(7, "_default", 1, 0, value));
    }
  }

  @Test
  void aFileInAFilterThatIsLackingIsNotCalledDamaged() throws Exception {
    H5py.require();
    Path file = store(List.of(event(whole(1, 1), List.of(new Fragment(1, 0, new byte[100_000])))));
    Path packed = out.resolve("packed.h5");
    ProcessBuilder repack =
        new ProcessBuilder("h5repack", "-f", "SZIP=8,NN", file.toString(), packed.toString());
    assertThat(repack.start().waitFor()).isZero();
    assertThatThrownBy(() -> ArchiveFile.open(packed))
        .hasMessageContaining("a filter that evbuf lacks");
  }

  @Test
  void aRunsFolderThatWasMovedAwayIsMadeAgain() throws IOException {
    ArchiveFolder folder = new ArchiveFolder(out);
    store(List.of(emptyEvent()));
    Files.move(out.resolve("run-7"), out.resolve("shipped"));
    Batch batch = new Batch(Batch.Key.allOf(emptyEvent().grant()).get(0), 0);
    batch.add(emptyEvent());
    assertThat(folder.store(batch)).startsWith(out.resolve("run-7")).isNotEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "run-7", "run-7/muons"})
  void aFileWhoseFolderCannotBeSyncedIsRemoved(String level) throws IOException {
    Batch batch = new Batch(Events.key("muons"), 0);
    batch.add(emptyEvent());
    ArchiveFolder folder = new ArchiveFolder(out, failingAt(out.resolve(level)));
    assertThatThrownBy(() -> folder.store(batch))
        .hasMessageContaining("Input/output error")
        .matches(failure -> failure instanceof PartialFailure != level.isEmpty());
    assertThat(out.resolve("run-7/muons")).isEmptyDirectory();
  }

  @Test
  void aNewFolderThatCouldNotBeSyncedIsNotTakenForDurableNextTime() throws IOException {
    ArchiveFolder folder = new ArchiveFolder(out, failingAt(out));
    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(() -> folder.store(Events.batch("muons")))
          .hasMessageContaining("Input/output error");
    }
  }

  private static ArchiveFolder.Sync failingAt(Path sick) {
    return folder -> {
      if (folder.path().equals(sick)) {
        throw new IOException("Input/output error");
      }
    };
  }

  @Test
  void onlyOldPartialFilesAreRemoved() throws IOException {
    Path partials = Files.createDirectory(out.resolve(".partial"));
    Path young = Files.createFile(partials.resolve("young.partial"));
    Path old = Files.createFile(partials.resolve("old.partial"));
    Files.setLastModifiedTime(old, FileTime.fromMillis(0));
    store(List.of(emptyEvent()));
    assertThat(partials.toFile().listFiles()).containsExactly(young.toFile());
  }

  @Test
  void aDraftStaysForAsLongAsItsShippingMayTake() throws IOException {
    Path draft =
        Files.createFile(Files.createDirectory(out.resolve(".partial")).resolve("a.3600s.partial"));
    Files.setLastModifiedTime(
        draft, FileTime.from(Files.getLastModifiedTime(draft).toInstant().minusSeconds(3000)));
    store(List.of(emptyEvent()));
    assertThat(draft).exists();
  }

  @Test
  void thePrintedReaderFollowsLinksOnceAndMissesAnAbsentFolder(@TempDir Path disk)
      throws Exception {
    H5py.require();
    Path there = Events.marked(disk.resolve("there"));
    Files.createSymbolicLink(out.resolve("run-7"), there);
    Files.createSymbolicLink(out.resolve("latest"), Path.of("run-7/muons"));
    Events.store(out, "muons", LongStream.of(1), 1);
    assertThat(H5py.fragments(out)).containsExactly("7 muons 1 0 00");
    assertThat(H5py.run(out, "print(len(list(read_decisions(folder))))")).containsExactly("1");
    Files.move(there, disk.resolve("away"));
    assertThatThrownBy(() -> H5py.fragments(out)).hasMessageContaining("FileNotFoundError");
  }

  @Test
  void unusableFolderIsNamedAtTheStart() throws IOException {
    Path file = Files.createFile(out.resolve("file"));
    assertThatThrownBy(() -> new ArchiveFolder(file))
        .hasMessageContaining("can't archive to " + file);
  }
}
