package org.evbuf.server.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** A real file whose syncs, or reads of one byte, can be made to fail. */
final class FaultyFile implements DataFile, Wiring {
  final AtomicInteger failedForces = new AtomicInteger();
  final AtomicInteger failedReads = new AtomicInteger();
  volatile boolean everySecondReadFails;
  private final AtomicInteger reads = new AtomicInteger();
  volatile boolean forceFails;
  volatile long unreadableFrom;
  volatile long unreadableTo;
  volatile long failingMs;
  volatile long writingMs;

  private DataFile real;

  @Override
  public DataFile file(DataFile file) {
    real = file;
    return this;
  }

  @Override
  public long sizeBytes() {
    return real.sizeBytes();
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    if ((position < unreadableTo && unreadableFrom < position + into.remaining())
        || (everySecondReadFails && reads.getAndIncrement() % 2 == 0)) {
      failedReads.incrementAndGet();
      spend(failingMs);
      throw new IOException("Input/output error");
    }
    real.read(position, into);
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    spend(writingMs);
    real.write(position, bytes);
  }

  private static void spend(long ms) {
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ms);
    while (System.nanoTime() - endNs < 0) {
      LockSupport.parkNanos(endNs - System.nanoTime());
    }
  }

  @Override
  public void force() throws IOException {
    if (forceFails) {
      failedForces.incrementAndGet();
      throw new IOException("Input/output error");
    }
    real.force();
  }

  @Override
  public void close() throws IOException {
    real.close();
  }
}
