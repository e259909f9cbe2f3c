package org.evbuf.server.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A node's data file, as blocking calls on whole, aligned blocks. One thread writes and forces,
 * while several may read. An exception from {@link #write} or {@link #force} stops the node.
 */
public interface DataFile extends Closeable {
  long sizeBytes();

  /** Fills the buffer's remaining bytes. */
  void read(long position, ByteBuffer into) throws IOException;

  /** Writes all the buffer's remaining bytes. */
  void write(long position, ByteBuffer bytes) throws IOException;

  /** Returns once everything written is durable. */
  void force() throws IOException;

  /** Fails, as {@link #force} does, if a restart would not find this file. The writer calls it. */
  default void checkInPlace() throws IOException {}
}
