package org.evbuf.protocol.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.LockSupport;

/**
 * Waits for room in a descriptor that the launcher has made non-blocking, where a plain stream
 * would fail amid a line. Only one thread may call it.
 */
final class PatientOutput extends OutputStream {
  private static final int POLL_MS = 5;

  /** Made now, since a later line may be to say that such memory has run out. */
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(8 << 10);

  private final FileChannel channel;

  PatientOutput(FileDescriptor descriptor) {
    channel = new FileOutputStream(descriptor).getChannel();
  }

  @Override
  public void write(int next) throws IOException {
    write(new byte[] {(byte) next});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      buffer.clear().put(bytes, offset + done, Math.min(length - done, buffer.capacity())).flip();
      int written = channel.write(buffer);
      done += written;
      if (written == 0) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MS));
      }
    }
  }
}
