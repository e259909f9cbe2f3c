package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data folders that have been recovered, copied in part, or handled by another user. */
class DataFolderCommandsTest {
  private static final int NOBODY = 65_534;

  @TempDir Path data;
  @TempDir Path out;

  @BeforeEach
  void unpack() throws IOException {
    StoredData.unpack("/format-9/data.gz", data);
  }

  /** A new file of that size would have larger segments. */
  @Test
  void aFileThatHasGrownPastFourGigabytesNeedsNoOtherFile() throws IOException {
    long id = StoredData.inspect(data).nodeId();
    try (RandomAccessFile file = openData()) {
      byte[] superblock = new byte[Disk.BLOCK_BYTES];
      file.seek(file.length() - superblock.length);
      file.readFully(superblock);
      file.seek((4L << 30) - superblock.length);
      file.write(superblock);
    }

    assertThat(Printed.by("inspect " + data, "")).contains("INTACT").endsWith("exit 0");
    assertThat(dump("")).contains("INTACT").endsWith("exit 0");
    try (Node node = start()) {
      assertThat(node.report().id()).isEqualTo(id);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {120 << 20, 100_000_001})
  void aFileThatHasLostItsEndIsDumpedButNotReleased(int bytes, @TempDir Path whole)
      throws IOException {
    String table =
        Printed.by("dump " + data + " --json --out " + Printed.marked(whole), "")
            .replaceAll("(?s).*(\"runs\":\\[.*?]).*", "$1");
    try (RandomAccessFile file = openData()) {
      file.setLength(bytes);
    }

    assertThat(dump(" --json --release"))
        .contains(table, "has lost its end", "\"released\":false")
        .endsWith("exit 1");
    assertThat(out.resolve("run-1").toFile().list())
        .containsOnly("muons", "_filling", "_unfiltered");
    assertThat(Printed.by("inspect " + data, "")).contains("has lost its end").endsWith("exit 1");
  }

  @Test
  void aReceiptThatCannotBeReadStopsNoNode() throws IOException {
    long id = StoredData.inspect(data).nodeId();
    Files.createDirectory(data.resolve("dumped"));

    try (Node node = start()) {
      assertThat(node.report().id()).isEqualTo(id);
    }
  }

  @Test
  void whatRootLeavesForANodeToReadBelongsToTheNodesUser() throws IOException {
    assumeTrue(Files.getAttribute(data, "unix:uid").equals(0), "only root can give files away");
    Files.setAttribute(DataFolder.fileIn(data), "unix:uid", NOBODY);

    assertThat(dump(" --release")).endsWith("exit 0");
    assertThat(Printed.by("node resize " + data + " --capacity 140M", "")).endsWith("exit 0");

    assertThat(Files.getAttribute(data.resolve("dumped"), "unix:uid")).isEqualTo(NOBODY);
    assertThat(Files.getAttribute(data.resolve("capacity"), "unix:uid")).isEqualTo(NOBODY);
  }

  private RandomAccessFile openData() throws IOException {
    return new RandomAccessFile(DataFolder.fileIn(data).toFile(), "rw");
  }

  private Node start() throws IOException {
    return Node.start(
        NodeOptions.of(data, StoreSizes.MIN_CAPACITY_BYTES, "127.0.0.1:" + Ports.freeBlock()));
  }

  private String dump(String flags) {
    return Printed.by("dump " + data + " --out " + Printed.marked(out) + flags, "");
  }
}
