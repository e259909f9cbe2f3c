package org.evbuf.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.core.NodeCore;
import org.evbuf.server.peer.Markers;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Ticks;

/**
 * The real core as a cluster of one, on a byte array and a fake clock, with one operator's link.
 */
public final class LoneNode {
  private static final int SEGMENTS = 64;
  private static final int PATIENCE_TICKS = 200;

  final byte[] image;

  private final NodeCore core;
  private final ArrayDisk disk;
  private final Map<Long, Reply> replies = new HashMap<>();
  private final Link operator = new FakeLink(Role.OPERATOR);
  private long nowMs = 1_000_000;
  private long lastCall;
  private boolean diskStalled;

  /** Recovers from the image, and goes on to write into it. */
  public LoneNode(byte[] image) {
    this.image = image;
    disk = new ArrayDisk(image);
    int segmentBytes = image.length / SEGMENTS;
    StoreSizes sizes = new StoreSizes(segmentBytes, 4, 4096, 8, 256 << 10, 2048);
    NodeSettings settings =
        new NodeSettings("lone:1", "zone", List.of(), 16 << 20, sizes, ByteLimits.DEFAULT);
    Link.Dialer nobodyAnswers = (address, listener) -> new FakeLink(Role.NODE);
    core =
        new NodeCore(
            settings,
            new MemoryBudget(settings.limits().budgetBytes()),
            disk,
            Markers.NONE,
            nobodyAnswers,
            (role, address, listener) -> new FakeLink(role),
            () -> nowMs,
            new SplittableRandom(1));
  }

  /** A new cluster with run 1 open. */
  public static LoneNode formed(int segmentBytes, RunSettings run) {
    LoneNode node = new LoneNode(new byte[SEGMENTS * segmentBytes]);
    assertThat(node.call(new Request.Form(new ClusterMap.Shape(1, 1, 2))))
        .isInstanceOf(Reply.Done.class);
    assertThat(node.call(new Request.OpenRun(1, run))).isInstanceOf(Reply.Run.class);
    return node;
  }

  public ClusterMap map() {
    return core.map();
  }

  /** A put of zeros for subdetector 0 of consecutive events of run 1. */
  public Request.Put put(long firstEvent, int events, int length) {
    ByteBuf table = Unpooled.buffer();
    long hash = FragmentHasher.hash(new byte[length], 0, length);
    for (int i = 0; i < events; i++) {
      FragmentTable.addRow(table, firstEvent + i, 0, length, hash);
    }
    RunRecord run = map().run(1).orElseThrow();
    return new Request.Put(
        map().groupListOf(run)[map().placementOf(run).slotOf(firstEvent)],
        1,
        new Fragments(
            ByteBufUtil.getBytes(table), Unpooled.wrappedBuffer(new byte[events * length])));
  }

  /** Sends a request, an order once more with its ticket, and lets no time pass. */
  long send(Request request) {
    receive(request);
    settle();
    if (replies.get(lastCall) instanceof Reply.Ticket ticket
        && request instanceof Request.Order order) {
      return send(new Request.Ticketed(order, ticket, Long.MAX_VALUE));
    }
    return lastCall;
  }

  /** Sends requests in one turn, lets no time pass, and returns their replies. */
  public List<Reply> callTogether(List<Request> requests) {
    List<Long> ids = requests.stream().map(this::receive).toList();
    settle();
    return ids.stream().map(replies::remove).toList();
  }

  /** Until further notice, no call to the disk finishes. */
  public void stallDisk(boolean stalled) {
    diskStalled = stalled;
    settle();
  }

  /** Flips a bit in each copy of these bytes on the disk. */
  public void rot(byte[] sought) {
    int at = ByteBufUtil.indexOf(Unpooled.wrappedBuffer(sought), Unpooled.wrappedBuffer(image));
    if (at >= 0) {
      image[at] ^= 1;
      rot(sought);
    }
  }

  public FakeLink connect() {
    return new FakeLink(Role.OPERATOR);
  }

  /**
   * Sends a request on a link, lets no time pass, and returns where its reply will be, or null
   * until then.
   */
  public Supplier<Reply> ask(Link link, Request request) {
    long id = receive(link, request);
    settle();
    return () -> replies.get(id);
  }

  private long receive(Request request) {
    return receive(operator, request);
  }

  private long receive(Link link, Request request) {
    core.onFrame(link, Unpooled.wrappedBuffer(Call.CODEC.encode(new Call(++lastCall, 0, request))));
    return lastCall;
  }

  /** Asks until the reply is final or a few seconds have passed. Null if there was no reply. */
  public Reply call(Request request) {
    long id = send(request);
    Reply reply = null;
    for (int ticks = 0; ticks < PATIENCE_TICKS; ticks++) {
      if (replies.containsKey(id)) {
        reply = replies.remove(id);
        if (!(reply instanceof Reply.Busy || reply instanceof Reply.Owner)) {
          break;
        }
        id = send(request);
      }
      tick();
    }
    return reply;
  }

  public long nowMs() {
    return nowMs;
  }

  /** Lets time pass without a turn, so that what comes next has lain in its socket. */
  public void freeze(int ms) {
    nowMs += ms;
  }

  public void tick() {
    nowMs += Ticks.TICK_MS;

    settle();
  }

  private void settle() {
    core.turn();
    for (int rounds = 0; !diskStalled && disk.finishOne(); rounds++) {
      assertThat(rounds).as("disk calls without a pause").isLessThan(10_000);

      core.turn();
    }
  }

  public final class FakeLink implements Link {
    private final Role role;
    public boolean paused;
    public int framesSent;

    FakeLink(Role role) {
      this.role = role;
    }

    @Override
    public <T> void send(Codec<T> codec, T message) {
      framesSent++;
      if (message instanceof Response) {
        Response copy = Response.CODEC.decode(codec.encode(message));
        replies.put(copy.id(), copy.reply());
      }
    }

    @Override
    public void flush() {}

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void pause(boolean paused) {
      this.paused = paused;
    }

    @Override
    public Role role() {
      return role;
    }

    @Override
    public void close() {}
  }
}
