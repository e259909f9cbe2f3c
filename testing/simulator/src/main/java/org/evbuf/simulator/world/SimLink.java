package org.evbuf.simulator.world;

import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.peer.Packet;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. Like TCP it retransmits with backoff through a partition, and learns
 * that the other end has vanished only by sending to it. Unlike TCP, between nodes it may also
 * lose, repeat and reorder frames.
 */
final class SimLink implements Link {
  private static final int CONNECT_TIMEOUT_MS = 5_000;
  private static final int FIRST_BACKOFF_MS = 200;
  private static final int MAX_BACKOFF_MS = 3_200;
  private static final int SOCKET_BUFFER_BYTES = 16 << 10;

  /** One read ends after this much work. */
  private static final int READ_US = 500;

  /** How often the receiver hears that more of a slow frame has come. */
  private static final int PROGRESS_US = 100_000;

  /** Whether it was dialled for bulk data. */
  boolean bulk;

  private final Network network;
  private final Timeline timeline;
  private final Host host;
  private final Host target;
  private final Program program;
  private final Role role;
  private final Listener listener;
  private final int number;
  private final List<byte[]> outbound = new ArrayList<>();
  private @Nullable SimLink peer;
  private int flushedFrames;
  private long outboundBytes;
  private final Deque<byte[]> unread = new ArrayDeque<>();
  private boolean paused;
  private boolean reported;
  private boolean inTransit;
  private boolean closed;
  private boolean vanished;

  SimLink(Network network, Host host, Host target, Role role, Listener listener) {
    this.network = network;
    this.host = host;
    this.target = target;
    this.role = role;
    this.listener = listener;
    timeline = network.timeline();
    program = host.program();
    number = network.nextLinkNumber();
    host.links().add(this);
  }

  void connect() {
    long deadlineMs = timeline.nowMs() + CONNECT_TIMEOUT_MS;
    timeline.afterUs(3 * network.latencyUs(), () -> tryToConnect(deadlineMs));
  }

  private void tryToConnect(long deadlineMs) {
    if (closed) {
      return;
    }
    if (timeline.nowMs() >= deadlineMs) {
      end(Ending.UNREACHABLE, "no answer");
      return;
    }
    boolean reached = network.passes(host, target) && network.passes(target, host);
    Listener acceptor = target.acceptor();
    if (reached && (acceptor == null || network.refuses(host, target))) {
      end(Ending.UNREACHABLE, "connection refused");
    } else if (reached && acceptor != null && target.program().running()) {
      peer = new SimLink(network, /* host= */ target, /* target= */ host, role, acceptor);
      peer.peer = this;
      transmit();
    } else {
      timeline.afterMs(reached ? 50 : 1_000, () -> tryToConnect(deadlineMs));
    }
  }

  @Override
  public <T> void send(Codec<T> codec, T message) {
    if (closed) {
      return;
    }
    byte[] frame =
        message instanceof Packet packet
            ? Packet.CODEC.encode(network.distorted(packet))
            : codec.at(level()).encode(message);
    if (frame.length > Limits.MAX_FRAME_BYTES) {
      throw new Violation(
          Violation.Rule.INTERNAL, "%s sent %d bytes as a frame", host, frame.length);
    }
    if (timeline.tracing()) {
      timeline.trace("wire %s>%s %s", host, target, message);
    }
    timeline.mix(FragmentHasher.hash(frame, 0, frame.length));
    network.onSend(host, target, message);
    outbound.add(frame);
    outboundBytes += frame.length;
  }

  @Override
  public void flush() {
    if (!closed && flushedFrames < outbound.size()) {
      outbound
          .subList(flushedFrames, outbound.size())
          .forEach(frame -> program.charge(frame.length));
      flushedFrames = outbound.size();
      transmit();
    }
  }

  private void transmit() {
    SimLink to = peer;
    if (to != null && !inTransit && (flushedFrames > 0 || closed)) {
      inTransit = true;
      int rate = bulk && flushedFrames > 0 ? network.dataRate(host) : 0;
      int frames = rate == 0 ? flushedFrames : 1;
      long sendingUs = rate == 0 ? 0 : 1_000_000L * outbound.get(0).length / rate;
      for (long atUs = PROGRESS_US; atUs < sendingUs; atUs += PROGRESS_US) {
        timeline.afterUs(atUs, () -> reportProgress(to));
      }
      timeline.afterUs(
          program.busyUs() + sendingUs + network.latencyUs() + network.lagUs(host, target),
          () -> arrive(to, frames, FIRST_BACKOFF_MS));
    }
  }

  private void reportProgress(SimLink to) {
    if (!vanished && !to.closed && to.unread.isEmpty() && passes(1)) {
      to.program.accept(to.number, () -> to.listener.onFrameProgress(to));
    }
  }

  private boolean passes(int frames) {
    return network.passes(host, target)
        && (!bulk || network.passesData(host, target))
        && network.fits(host, target, role, outbound.subList(0, frames));
  }

  private void arrive(SimLink to, int frames, int backoffMs) {
    if (vanished) {
      return;
    }
    if (!passes(frames)) {
      int nextMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
      if (!closed || backoffMs < MAX_BACKOFF_MS) {
        timeline.afterMs(backoffMs, () -> arrive(to, frames, nextMs));
      }
      return;
    }
    if (to.closed) {
      end(Ending.BROKEN, "connection reset");
      return;
    }
    List<byte[]> packet = List.copyOf(outbound.subList(0, frames));
    outbound.subList(0, frames).clear();
    flushedFrames -= frames;
    for (byte[] frame : packet) {
      outboundBytes -= frame.length;
      to.receive(frame);
    }
    inTransit = false;
    if (closed && flushedFrames == 0) {
      to.program.accept(to.number, to::drain);
      to.end(Ending.BROKEN, "closed by the other end");
    } else {
      transmit();
    }
  }

  private void receive(byte[] frame) {
    if (role != Role.NODE || !network.garbles()) {
      deliver(frame);
      return;
    }
    boolean inOrder = network.random().chance(1.0 / 3);
    if (inOrder || network.random().chance(0.5)) {
      byte[] late = frame.clone();
      timeline.afterMs(network.random().spread(1, 2_000), () -> deliver(late));
    }
    if (inOrder) {
      deliver(frame);
    }
  }

  boolean acceptedFrom(Host other) {
    return role == Role.NODE && target == other && listener == host.acceptor();
  }

  void deliver(byte[] frame) {
    program.accept(
        number,
        () -> {
          unread.add(frame);
          report();
        });
  }

  private void report() {
    if (!reported && readable()) {
      reported = true;
      listener.onReadable(this);
    }
  }

  private boolean readable() {
    return !closed && !paused && !unread.isEmpty();
  }

  @Override
  public boolean read() {
    reported = false;
    for (long untilUs = program.busyUs() + READ_US; readable() && program.busyUs() < untilUs; ) {
      readFrame();
    }
    if (readable()) {
      timeline.afterUs(0, () -> program.accept(number, this::report));
    }
    return readable();
  }

  private void readFrame() {
    byte[] frame = unread.remove();
    program.charge(frame.length);
    listener.onFrame(this, Unpooled.wrappedBuffer(frame));
    // The real transport reuses the buffer, so overwrite it to expose any code that kept a slice.
    Arrays.fill(frame, (byte) 0x5a);
  }

  /** As the real transport does when the other end has closed. */
  private void drain() {
    while (readable()) {
      readFrame();
    }
  }

  @Override
  public void pause(boolean paused) {
    if (this.paused && !paused) {
      timeline.afterUs(0, () -> program.accept(number, this::report));
    }
    this.paused = paused;
  }

  @Override
  public long queuedBytes() {
    return Math.max(0, outboundBytes - SOCKET_BUFFER_BYTES);
  }

  @Override
  public Role role() {
    return role;
  }

  @Override
  public boolean forwarded() {
    return role != Role.NODE && host.role() == Role.NODE && target.role() == Role.NODE;
  }

  @Override
  public void close() {
    if (!closed) {
      end(peer == null ? Ending.UNREACHABLE : Ending.BROKEN, "closed by this end");
      transmit();
    }
  }

  /** Breaks the link and loses what is in transit. The other end may or may not be told. */
  void reset() {
    close();
    vanished = true;
    SimLink other = peer;
    if (other != null && network.random().chance(0.7)) {
      timeline.afterUs(network.latencyUs(), () -> other.end(Ending.BROKEN, "connection reset"));
    }
  }

  void vanish() {
    vanished = true;
  }

  private void end(Ending ending, String reason) {
    if (!closed) {
      closed = true;
      host.links().remove(this);
      timeline.afterUs(
          0, () -> program.accept(number, () -> listener.onClosed(this, ending, reason)));
    }
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  /** The same in every replay, unlike an identity hash. */
  @Override
  public int hashCode() {
    return number;
  }
}
