package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.StoredEvent.Condition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DumpFilesTest {
  @TempDir Path out;

  @BeforeEach
  void markTheFolder() throws IOException {
    Events.marked(out);
  }

  @Test
  void h5pyGetsOnlyIntactFragmentsAndCanSeeTheOthers() throws Exception {
    H5py.require();
    new Dump(out)
        .add(
            List.of(
                Events.stored(5, "value", Condition.DAMAGED, Condition.LACKING, Condition.INTACT)));
    assertThat(
            H5py.run(
                out,
                """
                file = h5py.File(next(folder.rglob("*.h5")))
                print(*(file[name][:].tolist() for name in ("state", "length", "unconfirmed")))
                print(*read_events(folder))
                """))
        .containsExactly(
            "[[4, 3, 0]] [[5, 0, 5]] [1]", "(7, 'none', '_unfiltered', 5, {2: b'value'})");
  }

  @Test
  void theManualsReaderTakesNoOtherRunsEventForARepeat() throws Exception {
    H5py.require();
    for (long identity : new long[] {1, 2, 2}) {
      new ArchiveFolder(out).store(Events.batch(new Batch.Key(7, identity, "jets")));
    }
    assertThat(H5py.run(out, "for row in read_events(folder): print(*row[:4])"))
        .containsExactlyInAnyOrder("7 0000000000000001 jets 1", "7 0000000000000002 jets 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"payload", "listing"})
  void readingBackFindsAChangedByte(String changed) throws IOException {
    Dump dump = new Dump(out);
    dump.add(List.of(Events.stored(5, "payload", Condition.INTACT)));
    dump.addAccount("node", lines -> lines.write("listing"));
    dump.readBack();
    try (Stream<Path> all = Files.walk(out)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        Files.writeString(
            file, Files.readString(file, ISO_8859_1).replace(changed, "changed"), ISO_8859_1);
      }
    }
    assertThatThrownBy(dump::readBack)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(out.toString());
  }
}
