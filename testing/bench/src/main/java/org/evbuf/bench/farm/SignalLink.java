package org.evbuf.bench.farm;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Carries signals over TCP. One thread receives, and any may send.
 *
 * <pre>
 * frame: call u32 | length u32 | the signal in Smile
 * </pre>
 */
final class SignalLink implements AutoCloseable {
  /** The call number of a signal that is neither a call nor an answer. */
  static final int NO_CALL = 0;

  static final int MAX_BYTES = 256 << 20;
  private static final int BEAT_MS = 2000;
  private static final ObjectMapper SMILE =
      new SmileMapper().disable(SerializationFeature.FAIL_ON_EMPTY_BEANS);
  private static final ScheduledExecutorService BEATS =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("farm-beat", true));

  static {
    SMILE.registerSubtypes(Signal.class.getPermittedSubclasses());
  }

  private final Socket socket;
  private final DataInputStream input;
  private final Future<?> beating;

  /** An answer has the number of its call. */
  record Received(int call, Signal signal) {}

  SignalLink(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    beating =
        BEATS.scheduleWithFixedDelay(
            () -> send(new Signal.Beat()), BEAT_MS, BEAT_MS, TimeUnit.MILLISECONDS);
  }

  void send(Signal signal) {
    send(NO_CALL, signal);
  }

  /** A failure closes the link, which its receiver then learns. */
  synchronized void send(int call, Signal signal) {
    try {
      byte[] bytes = SMILE.writeValueAsBytes(signal);
      ByteBuffer frame = ByteBuffer.allocate(2 * Integer.BYTES + bytes.length);
      socket.getOutputStream().write(frame.putInt(call).putInt(bytes.length).put(bytes).array());
    } catch (IOException e) {
      close();
    }
  }

  /** The next signal but beats. Throws if the other end is gone, or has been silent for so long. */
  Received receive(Duration silence, int maxBytes) throws IOException {
    socket.setSoTimeout((int) silence.toMillis());
    while (true) {
      int call = input.readInt();
      int length = input.readInt();
      if (length < 0 || length > maxBytes) {
        throw new IOException("a signal of " + length + " bytes is too long");
      }
      Signal signal = SMILE.readValue(input.readNBytes(length), Signal.class);
      if (!(signal instanceof Signal.Beat)) {
        return new Received(call, signal);
      }
    }
  }

  static String reasonFor(IOException loss) {
    return loss instanceof SocketTimeoutException ? "it fell silent" : "its link closed";
  }

  @Override
  public void close() {
    beating.cancel(false);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
