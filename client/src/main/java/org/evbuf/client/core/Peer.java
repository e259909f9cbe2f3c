package org.evbuf.client.core;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/**
 * One node's address: the link to it, the requests that await its replies, and whether it is worth
 * sending to. A node that keeps us waiting is pinged, which tells a slow disk from a frozen
 * process. What is learnt here holds for every group that the node owns.
 */
final class Peer implements Link.Listener, Sweeper.Chore {
  /** A reply that takes longer than this is a reason to ask questions. */
  static final int OVERDUE_MS = 80;

  /** A new link also has to shake hands, perhaps in a JVM that has only just started. */
  private static final int NEW_LINK_SILENT_MS = 1_000;

  private static final int MIN_PATIENCE_MS = 2_000;
  private static final int MAX_PATIENCE_MS = 8_000;
  private static final int MIN_REDIAL_MS = 10;
  private static final int MAX_REDIAL_MS = 1_000;

  /** Hears once of a request's end, unless the request is forgotten. */
  interface Handler {
    /** If this throws {@code MalformedException}, the link closes and {@link #onLost} follows. */
    void onReply(Reply reply);

    void onLost(Link.Ending ending, String reason);
  }

  private record Pending(Handler handler, boolean prompt) {}

  final String address;
  final SendWindow window;

  /** The bytes of unanswered puts that were meant for this node when they were made. */
  long queuedPutBytes;

  private final Context context;
  private final Link.Dialer dialer;
  private final Runnable onChange;
  private final BooleanSupplier clusterIsReplaced;
  private final Alarm flush;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private @Nullable Link link;
  private long lastId;
  private int promptCount;
  private long lastUsedMs = Long.MIN_VALUE / 2;
  private long quietSinceMs = Alarm.NEVER;
  private boolean pinged;
  private boolean heardOnLink;
  private boolean down;
  private boolean foreign;
  private String trouble = "it doesn't answer";
  private long patienceMs = MIN_PATIENCE_MS;
  private long redialMs = MIN_REDIAL_MS;
  private long redialAtMs = Long.MIN_VALUE;

  /** {@code onChange} hears when the node goes down, or answers after being thought unusable. */
  Peer(
      String address,
      Context context,
      Link.Dialer dialer,
      Runnable onChange,
      BooleanSupplier clusterIsReplaced) {
    this.address = address;
    this.window = new SendWindow(context.loop);
    this.context = context;
    this.dialer = dialer;
    this.onChange = onChange;
    this.clusterIsReplaced = clusterIsReplaced;
    this.flush = new Alarm(context.loop, this::flush);
  }

  /** Sends a request, dialling if need be, and returns its id. */
  long send(Request request, Handler handler) {
    boolean prompt =
        !(request instanceof Request.AwaitOwner
            || request instanceof Request.AwaitBusy
            || (request instanceof Request.Watch watch && watch.waitMs() > 0));
    long id = write(request, prompt);
    pending.put(id, new Pending(handler, prompt));
    promptCount += prompt ? 1 : 0;
    if (!(request instanceof Request.Watch || request instanceof Request.FetchMap)) {
      lastUsedMs = context.nowMs();
    }
    return id;
  }

  /** Ignores the request's reply. The node is still expected to say something. */
  void forget(long id) {
    Pending forgotten = pending.remove(id);
    if (forgotten != null && forgotten.prompt) {
      promptCount--;
    }
  }

  /** False from a failed link or a long silence until the node is heard again. */
  boolean usable() {
    long silentMs = heardOnLink ? 2 * context.roundTrip.doubtMs() : NEW_LINK_SILENT_MS;
    return !down && quietMs() < silentMs;
  }

  /** Whether anything has ever been sent to it. */
  boolean wasDialled() {
    return lastId > 0;
  }

  /** Whether its last link failed, and it hasn't been heard since. */
  boolean down() {
    return down;
  }

  /** Whether its last reply on the present link was that it is in another cluster. */
  boolean foreign() {
    return foreign;
  }

  static boolean isWrongCluster(Reply reply) {
    return reply instanceof Reply.Refused refused && refused.answer() == Answer.WRONG_CLUSTER;
  }

  /** How long we have awaited a reply without hearing anything at all. */
  long quietMs() {
    return quietSinceMs == Alarm.NEVER ? 0 : context.nowMs() - quietSinceMs;
  }

  /** Whether a request may be sent to see if the node is there: nothing else is finding out. */
  boolean mayTry() {
    return usable() || (quietSinceMs == Alarm.NEVER && context.nowMs() >= redialAtMs);
  }

  /** Asks for a sign of life, unless one is awaited or the node failed a moment ago. */
  void poke() {
    if (!pinged && mayTry()) {
      ping();
    }
  }

  /** Others say that the node is up, so the next try needn't wait. */
  void vouchFor() {
    redialAtMs = Long.MIN_VALUE;
  }

  String trouble() {
    return address + ": " + (down ? trouble : "it doesn't answer");
  }

  /** A link that has only served to look around is idle as soon as nothing is awaited on it. */
  void hangUpIfIdleFor(long idleMs) {
    if (link != null && pending.isEmpty() && context.nowMs() - lastUsedMs >= idleMs) {
      hangUp();
    }
  }

  @Override
  public void close() {
    hangUp();
    losePending(Link.Ending.BROKEN, Context.CLOSED);
  }

  @Override
  public void onFrame(Link from, ByteBuf frame) {
    if (!from.equals(link)) {
      return;
    }
    Response response = Response.CODEC.decode(frame);
    foreign = isWrongCluster(response.reply());
    if (foreign && !clusterIsReplaced.getAsBoolean()) {
      skipForeignNode(response.id(), ((Reply.Refused) response.reply()).message());
      return;
    }
    boolean recovered = !usable();
    down = false;
    pinged = false;
    heardOnLink = true;
    patienceMs = MIN_PATIENCE_MS;
    redialMs = MIN_REDIAL_MS;
    if (response.reply() instanceof Reply.Answers answers) {
      window.onCredit(answers.creditBytes());
    }
    Pending answered = pending.get(response.id());
    int stillAwaited = promptCount - (answered != null && answered.prompt ? 1 : 0);
    quietSinceMs = stillAwaited > 0 ? context.nowMs() : Alarm.NEVER;
    if (answered != null) {
      answered.handler.onReply(response.reply());
      forget(response.id());
    }
    if (recovered) {
      onChange.run();
    }
  }

  @Override
  public void onClosed(Link from, Link.Ending ending, String reason) {
    if (from.equals(link)) {
      detach();
      fail(ending, reason);
    }
  }

  @Override
  public boolean sweep(long nowMs) {
    long quietMs = quietMs();
    if (quietMs >= patienceMs) {
      // TCP alone would take minutes to notice a path that drops everything.
      patienceMs = Math.min(2 * patienceMs, MAX_PATIENCE_MS);
      hangUp();
      fail(Link.Ending.BROKEN, "it was silent for " + quietMs + " ms");
    } else if (quietMs >= context.roundTrip.doubtMs() && !pinged) {
      ping();
    }
    return quietSinceMs != Alarm.NEVER;
  }

  /** The node did nothing with the request, just as if it couldn't be reached. */
  private void skipForeignNode(long id, String reason) {
    Pending refused = pending.get(id);
    forget(id);
    pinged = false;
    quietSinceMs = promptCount > 0 ? context.nowMs() : Alarm.NEVER;
    backOff(Link.Ending.UNREACHABLE, reason);
    if (refused != null) {
      refused.handler.onLost(Link.Ending.UNREACHABLE, address + ": " + reason);
    }
    onChange.run();
  }

  private void ping() {
    pinged = true;
    write(new Request.Locate(ClusterMap.CONTROLLER), true);
  }

  private long write(Request request, boolean prompt) {
    lastId++;
    if (context.closed()) {
      return lastId;
    }
    if (link == null) {
      link = dialer.dial(address, this);
    }
    link.send(Call.CODEC, new Call(lastId, context.clusterId, request));
    flush.ringSoon();

    if (prompt && quietSinceMs == Alarm.NEVER) {
      quietSinceMs = context.nowMs();
      context.sweeper.add(this);
    }
    return lastId;
  }

  private void flush() {
    if (link != null) {
      link.flush();
    }
  }

  private void hangUp() {
    if (link != null) {
      link.close();
      detach();
    }
  }

  private void detach() {
    link = null;
    quietSinceMs = Alarm.NEVER;
    pinged = false;
    heardOnLink = false;
    foreign = false;
  }

  private void fail(Link.Ending ending, String reason) {
    backOff(ending, reason);
    losePending(ending, reason);
    onChange.run();
  }

  private void backOff(Link.Ending ending, String reason) {
    // A node that denies us is up, and each call should hear its refusal at once.
    down = ending != Link.Ending.DENIED;
    trouble = reason;
    redialAtMs = context.nowMs() + context.jitter(redialMs);
    redialMs = Math.min(2 * redialMs, MAX_REDIAL_MS);
  }

  private void losePending(Link.Ending ending, String reason) {
    List<Pending> lost = List.copyOf(pending.values());
    pending.clear();
    promptCount = 0;
    lost.forEach(request -> request.handler.onLost(ending, address + ": " + reason));
  }
}
