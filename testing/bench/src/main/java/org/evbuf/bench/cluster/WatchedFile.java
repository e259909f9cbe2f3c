package org.evbuf.bench.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.evbuf.server.node.DataFile;

/** Remembers where the latest synced writes went, so that they can be damaged. */
final class WatchedFile extends FilterFile {
  private static final int REMEMBERED_WRITES = 256;

  private record Extent(long position, int bytes) {}

  private final List<Extent> unsynced = new ArrayList<>();
  private final Deque<Extent> synced = new ArrayDeque<>();

  WatchedFile(DataFile below) {
    super(below);
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    unsynced.add(new Extent(position, bytes.remaining()));
    super.write(position, bytes);
  }

  @Override
  public void force() throws IOException {
    super.force();
    synchronized (synced) {
      synced.addAll(unsynced);
      while (synced.size() > REMEMBERED_WRITES) {
        synced.removeFirst();
      }
    }
    unsynced.clear();
  }

  /** Positions spread evenly over the bytes of those writes, or none if there were none. */
  long[] pickSynced(int count, RandomGenerator random) {
    synchronized (synced) {
      long bytes = synced.stream().mapToLong(Extent::bytes).sum();
      return bytes == 0
          ? new long[0]
          : random.longs(count, 0, bytes).map(this::positionOf).distinct().toArray();
    }
  }

  private long positionOf(long nthByte) {
    long left = nthByte;
    for (Extent extent : synced) {
      if (left < extent.bytes) {
        return extent.position + left;
      }
      left -= extent.bytes;
    }
    throw new IllegalArgumentException("byte " + nthByte + " is past the synced writes");
  }
}
