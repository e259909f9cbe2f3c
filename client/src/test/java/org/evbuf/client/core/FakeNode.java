package org.evbuf.client.core;

import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Denials;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;

/** One node's links and faults. Frames take a millisecond each way. */
public final class FakeNode {
  /** What a script returns to have a request go unanswered. */
  public static final Reply SILENCE = new Reply.Busy(Answer.UNKNOWN, "never sent");

  private static final int SOCKET_BUFFER_BYTES = 512 << 10;

  public final long id;
  public final String address;
  public final List<Request> received = new ArrayList<>();

  /** The numbers of the events that it has ready. */
  public final Deque<Long> ready = new ArrayDeque<>();

  public final List<Runnable> watches = new ArrayList<>();

  /** Answers in the cluster's place, unless it returns null. */
  public Function<Request, Reply> script = request -> null;

  public long oldestAgeMs;
  public int mostGranted = Integer.MAX_VALUE;
  public int otherWatchers;
  public long commitMs;
  public boolean denies;

  /** What it says as it denies. By default it only has outdated credentials. */
  public UnaryOperator<String> denial = reason -> Denials.naming(clusterId(), reason);

  /** How a link ends that it denies. */
  public Link.Ending refusal = Link.Ending.DENIED;

  public int dials;

  /** What its links say that they have received, as of frames that come in parts. */
  public long sentBytes;

  /** How long a link takes to carry each event of a claim. Later replies wait behind it. */
  public long carryMs;

  public int eventBytes = 1;

  /** How fast a link takes requests, or 0 for at once. */
  public long uplinkBytesPerMs;

  /**
   * Each new link takes this much of the node's time, one after another, even if it is given up.
   */
  public long handshakeMs;

  /** Whether that time goes on the client's other handshakes. */
  public boolean clientIsBusy;

  private long busyUntilMs = Long.MIN_VALUE;

  private final FakeCluster cluster;
  private final List<FakeLink> links = new ArrayList<>();
  private final List<Runnable> unread = new ArrayList<>();
  private boolean frozen;
  private boolean dead;

  FakeNode(FakeCluster cluster, long id) {
    this.cluster = cluster;
    this.id = id;
    this.address = "node" + id + ":1";
  }

  public <R extends Request> List<R> received(Class<R> type) {
    return received.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public boolean linked() {
    return !links.isEmpty();
  }

  public void offer(long event) {
    ready.add(event);
    List.copyOf(watches).forEach(Runnable::run);
  }

  /** As while a large call arrives. */
  public void showLife() {
    announce(new Reply.Done());
  }

  /** As a node does half a second after the group's last commit. */
  public void saySoonThatItIsStuck(int group) {
    cluster.loop.schedule(500, () -> announce(new Reply.Holds(List.of(group), false)));
  }

  public void announce(Reply news) {
    byte[] frame = Response.CODEC.encode(new Response(Response.UNASKED, news));
    List.copyOf(links).forEach(link -> link.deliver(frame));
  }

  public void freeze() {
    frozen = true;
  }

  public void thaw() {
    frozen = false;
    unread.forEach(Runnable::run);
    unread.clear();
  }

  public void kill() {
    dead = true;
    breakLinks();
  }

  public void revive() {
    dead = false;
  }

  public void breakLinks() {
    List.copyOf(links).forEach(link -> link.end(Link.Ending.BROKEN));
  }

  /** As after a power cut: each present link is reset once it is used. */
  public void forgetLinks() {
    links.forEach(link -> link.onFrame = () -> link.end(Link.Ending.BROKEN));
  }

  /** As behind a firewall that has forgotten them: the present links lose what is sent. */
  public void muteLinks() {
    links.forEach(link -> link.onFrame = () -> {});
  }

  Link accept(Link.Listener listener) {
    dials++;
    FakeLink link = new FakeLink(listener);
    busyUntilMs = Math.max(busyUntilMs, cluster.loop.nowMs()) + handshakeMs;
    link.readyMs = busyUntilMs;
    links.add(link);
    if (dead || denies) {
      link.end(dead ? Link.Ending.UNREACHABLE : refusal);
    }
    return link;
  }

  private long clusterId() {
    return cluster.map.clusterId();
  }

  private final class FakeLink implements Link {
    private final Listener listener;
    private final List<byte[]> unflushed = new ArrayList<>();
    private boolean open = true;
    private long readyMs;
    private long carriedMs = Long.MIN_VALUE;
    private long uplinkFreeMs = Long.MIN_VALUE / 2;

    /** If set, it runs in place of the node's taking a frame. */
    private Runnable onFrame;

    FakeLink(Listener listener) {
      this.listener = listener;
    }

    @Override
    public <T> void send(Codec<T> codec, T message) {
      unflushed.add(codec.at(level()).encode(message));
    }

    @Override
    public void flush() {
      long delayMs = 1 + Math.max(0, readyMs - cluster.loop.nowMs());
      for (byte[] frame : unflushed) {
        if (uplinkBytesPerMs > 0) {
          uplinkFreeMs = cluster.loop.nowMs() + queuedMs() + frame.length / uplinkBytesPerMs;
        }
        cluster.loop.schedule(delayMs + queuedMs(), () -> arrive(Call.CODEC.decode(frame)));
      }
      unflushed.clear();
    }

    private long queuedMs() {
      return Math.max(0, uplinkFreeMs - cluster.loop.nowMs());
    }

    private void arrive(Call call) {
      if (onFrame != null) {
        onFrame.run();
      } else if (frozen) {
        unread.add(() -> arrive(call));
      } else if (open) {
        received.add(call.request());
        Consumer<Reply> answer = reply -> reply(call, reply);
        Reply scripted = script.apply(call.request());
        if (scripted == null) {
          cluster.serve(FakeNode.this, call.request(), answer);
        } else if (!scripted.equals(SILENCE)) {
          answer.accept(scripted);
        }
      }
    }

    private void reply(Call call, Reply reply) {
      byte[] frame = Response.CODEC.encode(new Response(call.id(), reply));
      boolean commits =
          (reply instanceof Reply.Answers || reply instanceof Reply.Claimed)
              && !(call.request() instanceof Request.Compare);
      long nowMs = cluster.loop.nowMs();
      int events = reply instanceof Reply.Claimed claimed ? claimed.grants().size() : 0;
      carriedMs = Math.max(carriedMs, nowMs) + events * carryMs;
      cluster.loop.schedule(1 + (commits ? commitMs : 0) + carriedMs - nowMs, () -> deliver(frame));
    }

    private void deliver(byte[] frame) {
      if (frozen) {
        unread.add(() -> deliver(frame));
      } else if (open) {
        try {
          listener.onFrame(this, Unpooled.wrappedBuffer(frame));
        } catch (MalformedException e) {
          close();
        }
      }
    }

    @Override
    public boolean exchangingKeys() {
      return open && !frozen && cluster.loop.nowMs() < readyMs;
    }

    @Override
    public boolean awaitsTurn() {
      return clientIsBusy && exchangingKeys();
    }

    @Override
    public long queuedBytes() {
      return Math.max(0, queuedMs() * uplinkBytesPerMs - SOCKET_BUFFER_BYTES)
          + unflushed.stream().mapToLong(frame -> frame.length).sum();
    }

    @Override
    public long receivedBytes() {
      return sentBytes;
    }

    @Override
    public void pause(boolean paused) {}

    @Override
    public Role role() {
      return Role.OPERATOR;
    }

    @Override
    public void close() {
      end(Ending.BROKEN);
    }

    void end(Ending ending) {
      if (open) {
        open = false;
        links.remove(this);
        String reason = ending.isRefusal() ? denial.apply(ending.name()) : ending.name();
        cluster.loop.schedule(1, () -> listener.onClosed(this, ending, reason));
      }
    }
  }
}
