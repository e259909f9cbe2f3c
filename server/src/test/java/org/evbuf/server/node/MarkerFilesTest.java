package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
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
  void aRunningNodeMakesItsMarkerAgainAfterALogout() throws IOException {
    MarkerFiles markers = markersFor("a");
    ByteBuffer before = markers.of(7).putLong(8, 42);
    assertThat(markers.renewed(before)).isSameAs(before);
    Path folder = usersFolder();
    Files.delete(folder.resolve("%016x".formatted(7)));
    Files.delete(folder);

    markers.renewed(before).putLong(16, 43);
    markers.release();

    ByteBuffer found = markersFor("a").of(7);
    assertThat(List.of(found.getLong(8), found.getLong(16))).containsExactly(42L, 43L);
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
    runAndStop("kept", 1);
    for (int id = 2; id < 3 * MarkerFiles.KEPT; id++) {
      runAndStop(id % 2 == 0 ? "reused" : "deleted" + id, id);
    }

    runAndStop("reused", 3 * MarkerFiles.KEPT);

    // Beside the spare ones, that of "kept" and that of the last start.
    try (Stream<Path> files = Files.list(usersFolder())) {
      assertThat(files).hasSize(MarkerFiles.KEPT + 2);
    }
    assertThat(markersFor("kept").of(1).getLong(8)).isEqualTo(42);
  }

  /** Containers that all have their data at one path, or each at a path that the others lack. */
  @ParameterizedTest
  @ValueSource(strings = {"data", "unseen"})
  void aNodeInAnotherContainerKeepsItsMarkerWhileItRunsAndOverARestart(String folder)
      throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                RunningNode.class.getName(),
                memory.toString(),
                folders.resolve(folder).toString())
            .start();
    try {
      assertThat(node.inputReader().readLine()).isEqualTo("running");
      for (int id = 2; id < MarkerFiles.KEPT + 50; id++) {
        runAndStop("data", id);
      }
    } finally {
      node.destroyForcibly().waitFor();
    }
    for (int id = 1_000; id < 1_010; id++) {
      runAndStop("data", id);
    }

    assertThat(markersFor(folder).of(1).getLong(8)).isEqualTo(42);
  }

  @Test
  @ExpectedToFail(
      value = "The marker of a stopped node in another container can't be told from litter",
      withExceptions = AssertionError.class)
  void aStoppedNodeInAnotherContainerKeepsItsMarker() {
    runAndStop("unseen", 1);
    for (int id = 2; id < 2 * MarkerFiles.KEPT; id++) {
      runAndStop("data", id);
    }

    assertThat(markersFor("unseen").of(1).getLong(8)).isEqualTo(42);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/logout-deletes-a-stopped-nodes-marker.md",
      withExceptions = AssertionError.class)
  void aStoppedNodeKeepsItsMarkerThroughALogout() throws IOException {
    runAndStop("data", 1);
    Path folder = usersFolder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(folder);

    assertThat(markersFor("data").of(1).getLong(8)).isEqualTo(42);
  }

  static final class RunningNode {
    private RunningNode() {}

    public static void main(String[] args) throws IOException {
      new MarkerFiles(Path.of(args[0]), Path.of(args[1])).of(1).putLong(8, 42);
      System.out.println("running");
      System.in.readAllBytes();
    }
  }

  private void runAndStop(String folder, long node) {
    MarkerFiles markers = markersFor(folder);
    markers.of(node).putLong(8, 42);
    markers.release();
  }
}
