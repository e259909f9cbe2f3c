package org.evbuf.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evbuf.protocol.net.DurableFiles;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.config.DumpReceipt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link DumpReceipt} in a data folder. The node uses it up as it starts. */
public final class DumpReceiptFile {
  private static final Logger LOG = LoggerFactory.getLogger(DumpReceiptFile.class);
  private static final String NAME = "dumped";
  private static final Codec<DumpReceipt> CODEC = Codec.of(DumpReceipt.class);

  private DumpReceiptFile() {}

  /** Replaces any earlier receipt. Call it only once the dump is durable. */
  public static void write(Path folder, DumpReceipt receipt) throws IOException {
    DurableFiles.writeFor(DataFolder.fileIn(folder), folder.resolve(NAME), CODEC.encode(receipt));
  }

  /** One that can't be read releases nothing, which is safe. */
  static DumpReceipt take(Path folder) {
    Path file = folder.resolve(NAME);
    if (!Files.exists(file)) {
      return DumpReceipt.NONE;
    }
    try {
      DumpReceipt receipt = CODEC.decode(Files.readAllBytes(file));
      Files.delete(file);
      DurableFiles.syncNames(folder);
      return receipt;
    } catch (IOException | MalformedException e) {
      LOG.warn(
          "{} can't be used up, and releases nothing. Delete it, or dump again: {}",
          file,
          e.toString());
      return DumpReceipt.NONE;
    }
  }
}
