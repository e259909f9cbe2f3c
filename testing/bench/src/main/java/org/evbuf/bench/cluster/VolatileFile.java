package org.evbuf.bench.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.server.node.DataFile;
import org.evbuf.server.store.Disk;

/** A disk with a write cache: until an fsync, writes live only in this process and die with it. */
final class VolatileFile extends FilterFile {
  /** Appended to by the writing thread, and searched by the reading ones. */
  private final List<Disk.Write> cached = new ArrayList<>();

  private ByteBuffer cache = aligned(0);
  private volatile boolean powered = true;

  VolatileFile(DataFile below) {
    super(below);
  }

  /** From now on no fsync writes anything, or returns. */
  void cutPower() {
    powered = false;
  }

  @Override
  public synchronized void write(long position, ByteBuffer bytes) {
    int length = bytes.remaining();
    if (cache.remaining() < length) {
      cache = aligned(Math.max(length, 2 * cache.capacity()));
    }
    cached.add(new Disk.Write(position, cache.slice(cache.position(), length)));
    cache.put(bytes);
  }

  @Override
  public void force() throws IOException {
    while (!powered) {
      LockSupport.park();
    }
    for (Disk.Write write : cached) {
      super.write(write.position(), write.bytes().duplicate());
    }
    super.force();
    synchronized (this) {
      cached.clear();
      cache.clear();
    }
  }

  @Override
  public synchronized void read(long position, ByteBuffer into) throws IOException {
    ByteBuffer target = into.slice();
    super.read(position, into);
    for (Disk.Write write : cached) {
      long from = Math.max(position, write.position());
      long to = Math.min(position + target.capacity(), write.position() + write.bytes().capacity());
      if (from < to) {
        target.put(
            (int) (from - position),
            write.bytes(),
            (int) (from - write.position()),
            (int) (to - from));
      }
    }
  }
}
