package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.StoredEvent.Condition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files are private, unless an operator has made their folder for others to read. */
class AccessTest {
  @TempDir Path top;

  @BeforeEach
  void openToAll() throws IOException {
    Files.setPosixFilePermissions(top, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  /** A marker and its register hold no data, and the folder above decides who reaches them. */
  private static boolean isNoBookkeeping(Path path) {
    return !path.toString().contains("/.evbuf-");
  }

  private void assertAllPrivate() throws IOException {
    try (Stream<Path> all = Files.walk(top)) {
      for (Path path : all.skip(1).filter(AccessTest::isNoBookkeeping).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .endsWith("------");
      }
    }
  }

  @Test
  void foldersThatEvbufMakesAreItsUsersAlone() throws IOException {
    Events.store(top.resolve("kept"), "muons", LongStream.of(1), 1);
    assertAllPrivate();
    assertThat(
            Mover.between(top.resolve("kept"), Events.marked(top.resolve("tape")))
                .moveAll()
                .files())
        .isOne();
    assertAllPrivate();
  }

  @Test
  void aDumpIsPrivateInAnyFolder() throws IOException {
    Dump dump = new Dump(Events.marked(top));
    dump.add(List.of(Events.stored(5, "value", Condition.INTACT)));
    dump.addAccount("node", lines -> lines.write("listing"));
    Files.delete(top.resolve(".partial"));
    assertAllPrivate();
  }

  @Test
  void inAnOperatorsFolderTheUmaskDecides() throws IOException {
    assertThat(Files.getPosixFilePermissions(Events.store(top, "muons", LongStream.of(1), 1)))
        .isEqualTo(Files.getPosixFilePermissions(Files.createFile(top.resolve("plain"))));
  }
}
