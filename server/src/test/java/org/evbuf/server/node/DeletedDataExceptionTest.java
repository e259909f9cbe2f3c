package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the command that the log advises. */
class DeletedDataExceptionTest {
  @TempDir Path root;

  private int rescue(Path folder, String contents) throws IOException, InterruptedException {
    Path descriptor = Files.writeString(root.resolve("descriptor"), contents);
    String advice =
        DeletedDataException.advice(DataFolder.fileIn(folder), ProcessHandle.current(), descriptor);
    return new ProcessBuilder("sh", "-c", advice.split("`", 3)[1])
        .redirectError(Redirect.DISCARD)
        .start()
        .waitFor();
  }

  @Test
  void itBringsBackAFileAndItsFolder() throws Exception {
    Path folder = root.resolve("the shift's node");
    assertThat(rescue(folder, "saved")).isZero();
    assertThat(DataFolder.fileIn(folder)).hasContent("saved");
    assertThat(folder.toFile().list()).containsExactly("data");
  }

  @Test
  void onAFullDriveItUsesAnotherAndNeedsItsName() throws Exception {
    Path file = DataFolder.fileIn(root.resolve("node"));
    Path descriptor = Files.writeString(root.resolve("7"), "saved");
    String advice = DeletedDataException.advice(file, ProcessHandle.current(), descriptor, 4);
    ProcessBuilder command =
        new ProcessBuilder("sh", "-c", advice.split("`", 3)[1]).redirectError(Redirect.DISCARD);
    command.environment().remove("ROOM");
    assertThat(command.start().waitFor()).isNotZero();

    command.environment().put("ROOM", root.resolve("other drive").toString());
    assertThat(command.start().waitFor()).isZero();
    assertThat(file).hasContent("saved");
    assertThat(file.toRealPath()).startsWith(root.resolve("other drive"));
  }

  @Test
  void itKeepsBothFilesIfOneIsInTheWay() throws Exception {
    Path folder = Files.createDirectory(root.resolve("node"));
    Files.writeString(DataFolder.fileIn(folder), "rescued before");

    int code = rescue(folder, "empty");

    assertThat(DataFolder.fileIn(folder)).hasContent("rescued before");
    assertThat(DataFolder.fileIn(folder.resolve("rescued-" + ProcessHandle.current().pid())))
        .hasContent("empty");
    assertThat(code).isNotZero();
  }
}
