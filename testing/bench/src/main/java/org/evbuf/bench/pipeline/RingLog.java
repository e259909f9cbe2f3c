package org.evbuf.bench.pipeline;

import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.CRC32C;
import org.evbuf.server.node.DataFile;
import org.evbuf.server.node.DataFolder;

/**
 * Writes payloads with their checksums round and round a node's kind of file, and syncs together
 * all that came during the last sync. One thread uses it.
 */
final class RingLog implements AutoCloseable {
  private static final long FILE_BYTES = 128 << 20;
  private static final int CHUNK_BYTES = 1 << 20;

  private final DataFile file;
  private final Executor loop;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("pipeline-write", true));
  private final CRC32C checksum = new CRC32C();
  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private Deque<ByteBuffer> chunks = new ArrayDeque<>();
  private List<Runnable> waiting = new ArrayList<>();
  private boolean syncing;

  /** The writer's own. */
  private long position;

  RingLog(Path folder, Executor loop) throws IOException {
    file = DataFolder.open(folder, FILE_BYTES);
    this.loop = loop;
  }

  /** If the disk fails, {@code onDurable} never runs. */
  void append(ByteBuf payload, Runnable onDurable) {
    checksum.reset();
    checksum.update(payload.nioBuffer());
    chunkWith(Integer.BYTES).putInt((int) checksum.getValue());
    for (int at = payload.readerIndex(), bytes; at < payload.writerIndex(); at += bytes) {
      ByteBuffer chunk = chunkWith(1);
      bytes = Math.min(chunk.remaining(), payload.writerIndex() - at);
      chunk.put(payload.nioBuffer(at, bytes));
    }
    waiting.add(onDurable);
    if (!syncing) {
      syncing = true;
      loop.execute(this::sync);
    }
  }

  private ByteBuffer chunkWith(int roomBytes) {
    if (chunks.isEmpty() || chunks.getLast().remaining() < roomBytes) {
      chunks.add(
          free.isEmpty()
              ? ByteBuffer.allocateDirect(CHUNK_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES)
              : free.pop().clear());
    }
    return chunks.getLast();
  }

  private void sync() {
    Deque<ByteBuffer> batch = chunks;
    List<Runnable> saved = waiting;
    syncing = !saved.isEmpty();
    if (!syncing) {
      return;
    }
    chunks = new ArrayDeque<>();
    waiting = new ArrayList<>();
    var unused =
        writer.submit(
            () -> {
              write(batch);
              loop.execute(
                  () -> {
                    batch.forEach(free::push);
                    saved.forEach(Runnable::run);
                    sync();
                  });
              return null;
            });
  }

  private void write(Deque<ByteBuffer> batch) throws IOException {
    for (ByteBuffer chunk : batch) {
      int bytes = (chunk.position() + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
      position = position + bytes > FILE_BYTES ? 0 : position;
      file.write(position, chunk.slice(0, bytes));
      position += bytes;
    }
    file.force();
  }

  @Override
  public void close() throws IOException {
    writer.shutdown();
    file.close();
  }
}
