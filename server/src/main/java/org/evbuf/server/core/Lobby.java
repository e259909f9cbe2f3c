package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.support.Rare;
import org.jspecify.annotations.Nullable;

/**
 * Where puts wait while this node's groups have all the uncommitted bytes that they may. A readout
 * with enough waiting here is not read from, so an overload costs the node nothing and no payload
 * is sent twice. The oldest events go in first, which keeps light readouts from running ahead of
 * heavy ones and filling the buffer with half-built events.
 */
final class Lobby {
  /**
   * When none has entered for this long, those waiting take their chance, so that a stuck group
   * holds up no link for long.
   */
  private static final int STUCK_MS = 250;

  /** Likewise if others keep going first. */
  private static final int MAX_WAIT_MS = 1500;

  /**
   * Enough uncommitted bytes to keep fast disks busy. Claims and deletes queue behind them, so with
   * more the workers would fall behind, and their events leave memory.
   */
  private static final int AMPLE_BYTES = 8 << 20;

  /**
   * This much may enter all the same, for the sake of slow disks and of groups beside a stuck one.
   */
  private static final int LEAST_BYTES_PER_TICK = 1 << 20;

  private static final int SIGN_OF_LIFE_TICKS = 4;
  private static final int PAUSE_LINK_BYTES = 512 << 10;
  private static final int PAUSE_ALL_BYTES = 24 << 20;
  private static final int MAX_BYTES = 96 << 20;
  private static final int MAX_PUTS = 16_384;

  /** Takes a put whose turn has come. Its values last only for the call. */
  interface Door {
    void enter(Session session, Request.Put put, Consumer<Reply> caller);
  }

  private record Waiting(Request.Put put, long event, Consumer<Reply> caller, long sinceMs) {}

  /** One link's puts, which keep their order. */
  private static final class Line {
    final Session session;
    final Deque<Waiting> puts = new ArrayDeque<>();
    int bytes;

    Line(Session session) {
      this.session = session;
    }

    Waiting first() {
      return puts.element();
    }
  }

  private final Shared node;
  private final Replicas replicas;
  private final Door door;
  private final Map<Session, Line> lines = new LinkedHashMap<>();
  private long bytes;
  private int puts;
  private long ticks;
  private long admittedMs;
  private long bytesOfTick;

  Lobby(Shared node, Replicas replicas, Door door) {
    this.node = node;
    this.replicas = replicas;
    this.door = door;
  }

  void arrive(Session session, Request.Put put, Consumer<Reply> caller) {
    if (lines.isEmpty() ? !mustWait(put) : bytes > MAX_BYTES || puts > MAX_PUTS) {
      enter(session, put, caller);
    } else {
      Rare.PUT_WAITED.reached();
      node.delay().onQueued();
      Line line = lines.computeIfAbsent(session, Line::new);
      long event = put.fragments().rows().event(0);
      line.puts.add(new Waiting(copyOf(put), event, caller, node.nowMs()));
      count(line, put, 1);
    }
  }

  /** Lets in as many as there is credit for. */
  void admit() {
    Set<Integer> withoutCredit = new HashSet<>();
    while (!lines.isEmpty() && !congested()) {
      Line line = oldestLine(withoutCredit);
      if (line == null) {
        return;
      } else if (mustWait(line.first().put)) {
        withoutCredit.add(line.first().put.group());
      } else {
        admittedMs = node.nowMs();
        letIn(line);
      }
    }
  }

  void tick() {
    ticks++;
    bytesOfTick = 0;
    long sinceMs = node.nowMs() - (node.nowMs() - admittedMs > STUCK_MS ? STUCK_MS : MAX_WAIT_MS);
    for (Line line : List.copyOf(lines.values())) {
      while (!line.puts.isEmpty() && line.first().sinceMs < sinceMs) {
        letIn(line);
      }
      if (ticks % SIGN_OF_LIFE_TICKS == 0) {
        line.session.showLifeIfPaused();
      }
    }
  }

  void forget(Session session) {
    Line line = lines.get(session);
    while (line != null && !line.puts.isEmpty()) {
      leave(line).put.fragments().values().release();
    }
  }

  /** Whether the put would be turned away for want of a credit that commits will bring back. */
  private boolean mustWait(Request.Put put) {
    Replica replica = put.group() == ClusterMap.CONTROLLER ? null : replicas.get(put.group());
    Office office = replica == null ? null : replicas.office(replica);
    return office != null && (congested() || office.awaitsCommits(bytesOf(put)));
  }

  private boolean congested() {
    long uncommittedBytes = replicas.uncommittedBytes();
    return Office.congested(node, uncommittedBytes)
        || (uncommittedBytes >= AMPLE_BYTES && bytesOfTick >= LEAST_BYTES_PER_TICK);
  }

  private void enter(Session session, Request.Put put, Consumer<Reply> caller) {
    bytesOfTick += bytesOf(put);
    door.enter(session, put, caller);
  }

  /** Runs take turns, as their event numbers don't compare: the longest wait chooses the run. */
  private @Nullable Line oldestLine(Set<Integer> withoutCredit) {
    Line oldest = null;
    for (Line line : lines.values()) {
      Waiting first = line.first();
      if (!withoutCredit.contains(first.put.group())
          && (oldest == null || before(first, oldest.first()))) {
        oldest = line;
      }
    }
    return oldest;
  }

  private static boolean before(Waiting one, Waiting other) {
    return one.put.run() == other.put.run()
        ? Long.compareUnsigned(one.event, other.event) < 0
        : one.sinceMs < other.sinceMs;
  }

  private void letIn(Line line) {
    Waiting first = leave(line);
    enter(line.session, first.put, first.caller);
    first.put.fragments().values().release();
  }

  private Waiting leave(Line line) {
    Waiting first = line.puts.remove();
    count(line, first.put, -1);
    if (line.puts.isEmpty()) {
      lines.remove(line.session);
    }
    return first;
  }

  private void count(Line line, Request.Put put, int sign) {
    line.bytes += sign * bytesOf(put);
    bytes += sign * (long) bytesOf(put);
    puts += sign;
    boolean crowded = bytes > PAUSE_ALL_BYTES || puts > MAX_PUTS / 4;
    line.session.pause(line.bytes > (crowded ? 0 : PAUSE_LINK_BYTES));
  }

  private Request.Put copyOf(Request.Put put) {
    ByteBuf values = put.fragments().values();
    int length = values.readableBytes();
    ByteBuf copy = node.store().buffer(length).writeBytes(values, values.readerIndex(), length);
    return new Request.Put(put.group(), put.run(), new Fragments(put.fragments().table(), copy));
  }

  private static int bytesOf(Request.Put put) {
    return put.fragments().table().length + put.fragments().values().readableBytes();
  }
}
