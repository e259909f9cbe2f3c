package org.evbuf.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.config.DumpReceipt;

/** Keeps a {@link DumpReceipt} in a data folder. The node uses it up as it starts. */
public final class DumpReceiptFile {
  private static final String NAME = "dumped";
  private static final Codec<DumpReceipt> CODEC = Codec.of(DumpReceipt.class);

  private DumpReceiptFile() {}

  /** Replaces any earlier receipt. Call it only once the dump is durable. */
  public static void write(Path folder, DumpReceipt receipt) throws IOException {
    Path draft = folder.resolve(NAME + ".new");
    Files.write(
        draft,
        CODEC.encode(receipt),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(draft, folder.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  static DumpReceipt take(Path folder) throws IOException {
    Path file = folder.resolve(NAME);
    if (!Files.exists(file)) {
      return DumpReceipt.NONE;
    }
    try {
      DumpReceipt receipt = CODEC.decode(Files.readAllBytes(file));
      Files.delete(file);
      DataFolder.syncNames(folder);
      return receipt;
    } catch (MalformedException e) {
      throw new IOException(file + " is not a receipt of evbuf dump: delete it, or dump again", e);
    }
  }
}
