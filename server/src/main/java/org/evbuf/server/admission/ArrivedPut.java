package org.evbuf.server.admission;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.SlowPut;
import org.evbuf.server.raft.Syncs;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.store.CheckedBytes;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/** A put on its owner's node, from arrival to answer. */
final class ArrivedPut {
  /** Roughly what a put costs a node besides its fragments. */
  private static final int OVERHEAD_BYTES = 1024;

  private static final int LINGER_MS = 60;
  private static final double REFUSE_AT = 0.9;

  final ClientSession session;
  final long arrivedMs;

  /** How long it was held up between the client and here, its socket included. */
  final int transitMs;

  /** The part of that for which this node was not behind: the time of its sender's own link. */
  int onLinkMs;

  final int bytes;

  /** What it takes of its link's credit. */
  final int creditBytes;

  /** The buckets of its fragments, as a rule one. It waits with the first. */
  final List<PutQueue.Bucket> buckets = new ArrayList<>(1);

  Request.Put request;
  Consumer<Reply> caller;

  /** For {@link PutRests a rest}: when a part was last stored, or the first was put off. */
  long progressMs = Long.MAX_VALUE;

  long admittedMs;

  /** How long it waited here for a ruling. */
  int ruledMs;

  /** Beyond the linger, as when this node gives little credit. */
  private int queuedInClientMs;

  private boolean replyHeld;
  private @Nullable Reply heldReply;

  /** Whether any of it went into the log. */
  boolean appended;

  ArrivedPut(ClientSession session, Request.Put request, Consumer<Reply> caller, long arrivedMs) {
    this.session = session;
    this.request = request;
    this.caller = caller;
    this.arrivedMs = arrivedMs;
    queuedInClientMs = Math.max(0, request.age().waitedMs() - LINGER_MS);
    transitMs = session.transit.onMessage(request.age().sentMs(), arrivedMs);
    Fragments fragments = request.fragments();
    int valueBytes = fragments.values().readableBytes();
    bytes = OVERHEAD_BYTES + fragments.table().length + valueBytes;
    creditBytes = Limits.PUT_OVERHEAD_BYTES * fragments.rows().count() + valueBytes;
  }

  /** The part that has passed of the time from the caller's put to its deadline. */
  double timeSpent(long nowMs) {
    return (double) ageMs(nowMs) / timeoutMs();
  }

  /** Whether so much of its time is spent that only a refusal would beat the deadline. */
  boolean isLate(long nowMs) {
    return timeSpent(nowMs) > REFUSE_AT;
  }

  long timeoutMs() {
    return 1L + request.age().waitedMs() + request.age().leftMs();
  }

  long sinceSentMs(long nowMs) {
    return transitMs + nowMs - arrivedMs;
  }

  void excuseClientsWaitUntil(long timeMs) {
    queuedInClientMs = (int) Math.max(0, Math.min(queuedInClientMs, arrivedMs - timeMs));
  }

  /** How long it has been held up at this node, in its socket too. A slow judge doesn't count. */
  long hereMs(long nowMs) {
    return sinceSentMs(nowMs) - onLinkMs - ruledMs;
  }

  /** How long it was held up before that, in its client and on its link. */
  long atSenderMs() {
    return (long) queuedInClientMs + onLinkMs;
  }

  long leftMs(long nowMs) {
    return request.age().leftMs() - sinceSentMs(nowMs);
  }

  /** How long ago the caller made it. */
  long ageMs(long nowMs) {
    return request.age().waitedMs() + sinceSentMs(nowMs);
  }

  PutStages stages(Syncs syncs, long nowMs) {
    int answeredMs = (int) (nowMs - arrivedMs);
    return new PutStages(
        arrivedMs,
        transitMs,
        ruledMs,
        (int) (admittedMs - arrivedMs),
        before(answeredMs, syncs.ticksHere()),
        syncs.follower(),
        before(answeredMs, syncs.ticksAtFollower()),
        answeredMs);
  }

  private int before(int answeredMs, int ticks) {
    return ticks < 0
        ? PutStages.NEVER
        : (int) Math.max(admittedMs - arrivedMs, answeredMs - (long) ticks * Ticks.TICK_MS);
  }

  SlowPut describe(String ownAddress, PutStages stages, long nowMs) {
    return new SlowPut(
        nowMs - ageMs(nowMs),
        (int) ageMs(nowMs),
        request.run(),
        request.group(),
        request.fragments().rows().count(),
        session.address(),
        List.of(new SlowPut.Step(request.age().waitedMs(), SlowPut.Kind.SENT, ownAddress)),
        Optional.of(stages));
  }

  /** Some of its answers are still to be corrected, in place. */
  void holdReply() {
    replyHeld = true;
  }

  void releaseReply() {
    replyHeld = false;
    if (heldReply != null) {
      caller.accept(heldReply);
    }
  }

  void reply(Reply reply) {
    if (replyHeld) {
      heldReply = reply;
    } else {
      caller.accept(reply);
    }
  }

  /** Copies the values, which otherwise last only while their frame is handled. */
  void retain(Store store) {
    ByteBuf values = request.fragments().values();
    request = request.withValues(CheckedBytes.copy(values, store.buffer(values.readableBytes())));
  }

  void release() {
    request.fragments().values().release();
  }
}
