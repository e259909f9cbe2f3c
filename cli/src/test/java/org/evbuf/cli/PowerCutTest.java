package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command leaves for later is on disk when it goes on. */
class PowerCutTest {
  @TempDir Path folder;

  @Test
  void everyFileOfNewCredentialsIsSyncedAndSoAreTheirFolders() throws Exception {
    Path set = folder.toRealPath().resolve("new/set");

    List<Path> synced = Syncs.during(() -> Printed.by("credentials --host a --out " + set, ""));

    try (Stream<Path> files = Files.walk(set)) {
      assertThat(synced)
          .filteredOn(path -> path.startsWith(set) && !Files.isDirectory(path))
          .hasSameSizeAs(files.filter(Files::isRegularFile).toList());
    }
    assertThat(synced).contains(set.resolve("hosts"), set, set.getParent(), folder.toRealPath());
  }

  @Test
  void aServersFoldersAreSyncedBeforeTheSetUpThatNeedsThem() throws Exception {
    Path drive = Files.createDirectory(folder.toRealPath().resolve("drive"));
    ServerCommand server = new ServerCommand();
    server.dir = Files.createDirectory(folder.toRealPath().resolve("state"));
    server.drives = List.of(drive);
    server.nodes = 1;
    server.capacityBytes = 128L << 20;

    assertThat(Syncs.during(server::layout))
        .containsSubsequence(drive.resolve("node0"), drive, server.dir);
  }
}
