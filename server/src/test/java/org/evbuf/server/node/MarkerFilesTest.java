package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class MarkerFilesTest {
  static final class InSharedMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "evbuf-test");
    }
  }

  @TempDir(factory = InSharedMemory.class)
  Path memory;

  @TempDir Path folders;

  private MarkerFiles markersFor(String folder) {
    return new MarkerFiles(memory, folders.resolve(folder));
  }

  private Path usersFolder() throws IOException {
    try (Stream<Path> listed = Files.list(memory)) {
      return listed.findFirst().orElseThrow();
    }
  }

  @Test
  void aMarkerFollowsItsIdentityToAnotherFolder() {
    markersFor("the first folder").of(7).putLong(8, 42);

    assertThat(markersFor("moved").of(7).getLong(8)).isEqualTo(42);
    assertThat(markersFor("moved").of(8).getLong(8)).isZero();
  }

  @Test
  void noneIsReadFromAFolderThatOthersCanWrite() throws IOException {
    markersFor("a").of(7).putLong(8, 42);
    Files.setPosixFilePermissions(usersFolder(), PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(markersFor("a").of(7).getLong(8)).isZero();
  }

  @Test
  void litterIsBoundedAndAMarkerWhoseDataExistsStays() throws IOException {
    Files.createFile(DataFolder.fileIn(Files.createDirectory(folders.resolve("kept"))));
    Files.createFile(DataFolder.fileIn(Files.createDirectory(folders.resolve("reused"))));
    markersFor("kept").of(1).putLong(8, 42);
    for (int id = 2; id < 3 * MarkerFiles.KEPT; id++) {
      markersFor(id % 2 == 0 ? "reused" : "deleted" + id).of(id);
    }

    try (Stream<Path> files = Files.list(usersFolder())) {
      assertThat(files).hasSizeLessThanOrEqualTo(MarkerFiles.KEPT);
    }
    assertThat(markersFor("kept").of(1).getLong(8)).isEqualTo(42);
  }
}
