package org.evbuf.server.store;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** A disk on a byte array. Its calls take effect at once, and call back when the test says. */
public final class ArrayDisk implements Disk {
  private final byte[] image;
  private final Deque<Runnable> callbacks = new ArrayDeque<>();
  long writeMs;

  /** The steps of each call to {@link #writeAndSync}. */
  final List<List<List<Write>>> rounds = new ArrayList<>();

  public ArrayDisk(byte[] image) {
    this.image = image;
  }

  /** Ends the latest call, ahead of those before it. */
  void finishLatest() {
    callbacks.removeLast().run();
  }

  int unfinished() {
    return callbacks.size();
  }

  /** Runs the oldest callback, and says whether there was one. */
  public boolean finishOne() {
    Runnable callback = callbacks.poll();
    if (callback != null) {
      callback.run();
    }
    return callback != null;
  }

  @Override
  public long sizeBytes() {
    return image.length;
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public void writeAndSync(List<List<Write>> steps, Runnable onDurable) {
    rounds.add(steps);
    for (Write write : steps.stream().flatMap(List::stream).toList()) {
      write
          .bytes()
          .duplicate()
          .get(image, Math.toIntExact(write.position()), write.bytes().remaining());
    }
    callbacks.add(onDurable);
  }

  @Override
  public long writeMs() {
    return writeMs;
  }

  @Override
  public void read(long position, ByteBuffer into, Runnable onRead) {
    readNow(position, into);
    callbacks.add(onRead);
  }

  @Override
  public void readNow(long position, ByteBuffer into) {
    into.duplicate().put(image, Math.toIntExact(position), into.remaining());
  }
}
