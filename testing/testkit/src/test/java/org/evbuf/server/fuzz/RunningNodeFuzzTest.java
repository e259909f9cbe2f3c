package org.evbuf.server.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.node.JvmFlags;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.testkit.Caller;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients of every role flood a node with well-framed requests that have extreme fields. It runs in
 * a process of its own, with the smallest default heap. testing/README.md has the long runs.
 */
@Tag("slow")
class RunningNodeFuzzTest {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int FLOODS = Integer.getInteger("fuzz.floods", 120);
  private static final int FLOOD_BYTES = 8 << 20;
  private static final int MOST_REPEATS = 300;
  private static final int RANGE_WIDTH = 1 << 20;
  private static final List<Role> ROLES =
      List.of(Role.READOUT, Role.WORKER, Role.ARCHIVER, Role.OBSERVER, Role.OPERATOR);

  /** A call as bytes. Their count is the low half of its id. */
  record RawCall(int highHalfOfId, byte[] rest) {}

  private static final Codec<RawCall> RAW = Codec.ofUnit(RawCall.class);

  /** The node's process, which ends if the node fails, or with its input. */
  static final class NodeProcess {
    private NodeProcess() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      // It stands in for a full index, which takes half of the heap at least.
      byte[][] index = new byte[(int) (Runtime.getRuntime().maxMemory() >> 17)][1 << 16];
      try (LocalCluster cluster = LocalCluster.start(Path.of(arguments[0]), 1)) {
        System.out.println(cluster.address(0));
        Thread orphaned = new Thread(NodeProcess::exitAtEndOfInput);
        orphaned.setDaemon(true);
        orphaned.start();
        cluster.node(0).await();
      } finally {
        Reference.reachabilityFence(index);
      }
    }

    private static void exitAtEndOfInput() {
      var unused = new Scanner(System.in, UTF_8).hasNext();
      Runtime.getRuntime().halt(0);
    }
  }

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final EventLoopGroup loops = Transport.newLoops(1, "fuzz");
  private final EventLoop loop = loops.next();
  private final Map<Role, Transport> transports = new EnumMap<>(Role.class);
  private final Map<Role, Client> clients = new EnumMap<>(Role.class);
  private final Caller operator = new Caller(Credentials.none(Role.OPERATOR));
  private final Set<String> repliesSeen = ConcurrentHashMap.newKeySet();
  private Process node;
  private Path log;
  private String address;

  /** It lasts until the node cuts it off, so what its calls hold adds up. */
  private final class Client implements Link.Listener {
    private final Link link;
    private CompletableFuture<?> pinged = new CompletableFuture<>();
    private volatile boolean closed;

    Client(Role role) {
      Transport transport =
          transports.computeIfAbsent(role, any -> new Transport(loop, Credentials.none(role)));
      link = CompletableFuture.supplyAsync(() -> transport.dial(address, this), loop).join();
    }

    /** Returns once the node has read them all. */
    void send(List<byte[]> requests, byte[] ping) {
      CompletableFuture<?> answered = new CompletableFuture<>();
      loop.execute(
          () -> {
            pinged = answered;
            requests.forEach(request -> link.send(RAW, new RawCall(1, addressed(request))));
            link.send(RAW, new RawCall(-1, addressed(ping)));
            link.flush();
            if (closed) {
              answered.complete(null);
            }
          });
      answered.orTimeout(120, TimeUnit.SECONDS).join();
    }

    /** For any cluster, of the first lineage, and with no dialled address. */
    private byte[] addressed(byte[] request) {
      byte[] zeros = new byte[2 * Long.BYTES + Integer.BYTES];
      return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(zeros, request));
    }

    @Override
    public void onFrame(Link from, ByteBuf frame) {
      Response response = Response.CODEC.decode(frame);
      repliesSeen.add(
          response.reply() instanceof Reply.Refused refused
              ? refused.answer().name()
              : response.reply().getClass().getSimpleName());
      if (response.id() < 0) {
        pinged.complete(null);
      }
    }

    @Override
    public void onClosed(Link from, Link.Ending ending, String reason) {
      closed = true;
      pinged.complete(null);
    }
  }

  @BeforeEach
  void startTheNode(@TempDir Path folder) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // On a machine of so many nodes, none gets more than it needs.
    command.addAll(JvmFlags.of(StoreSizes.MIN_CAPACITY_BYTES, 4096, false));
    assertThat(command).contains("-Xmx" + JvmFlags.heapMib(StoreSizes.MIN_CAPACITY_BYTES) + "m");
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(NodeProcess.class.getName(), folder.toString()));
    log = folder.resolve("log");
    node = new ProcessBuilder(command).redirectError(log.toFile()).start();
    address = node.inputReader(UTF_8).readLine();
    assertThat(address).as(Files.readString(log)).isNotNull();
  }

  @AfterEach
  void stop() throws InterruptedException {
    operator.close();
    transports.values().forEach(Transport::close);
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    node.destroyForcibly().waitFor();
  }

  @Test
  @Timeout(value = 1, unit = TimeUnit.HOURS)
  void noFloodStopsIt() throws Exception {
    LikelyRequests likely = open(1, RunSettings.of(1).withMaxFillPercent(10));
    Nonsense nonsense = new Nonsense(random);
    ExtremeFrames frames = new ExtremeFrames(random, nonsense);
    byte[] ping = frames.of(Request.Locate.PING, 0);

    for (int kind = 0; kind < LikelyRequests.KINDS; kind++) {
      byte[] unchanged = frames.of(likely.next(kind), 0);
      ROLES.forEach(role -> clientOf(role).send(List.of(unchanged), ping));
    }
    for (int flood = 0; flood < FLOODS; flood++) {
      Request request =
          random.nextBoolean()
              ? likely.next(random.nextInt(LikelyRequests.KINDS))
              : nonsense.of(Request.class);
      List<Role> allowed = ROLES.stream().filter(request::allows).toList();
      List<Role> roles = random.nextInt(8) == 0 ? ROLES : allowed;
      Role role = roles.get(random.nextInt(roles.size()));
      List<byte[]> requests = new ArrayList<>();
      for (int bytes = 0, tries = 0; bytes < FLOOD_BYTES && tries < MOST_REPEATS; tries++) {
        byte[] frame = frames.of(request, random.nextInt(4));
        bytes += frame.length;
        // A malformed one ends its link, so each flood has few different ones.
        for (int repeats = random.nextInt(60);
            frame.length > 0 && repeats >= 0 && (requests.isEmpty() || bytes < FLOOD_BYTES);
            repeats--, tries++) {
          requests.add(frame);
          bytes += frame.length;
        }
      }
      clientOf(role).send(requests, ping);
      assertThat(node.isAlive())
          .as("alive after flood %d, of %s: %s", flood, request.getClass(), Files.readString(log))
          .isTrue();
    }

    assertThat(repliesSeen).contains("INVALID", "DENIED", "Answers", "Shed", "Claimed", "Page");
    assertThatAnotherRunIsServed();
  }

  private Client clientOf(Role role) {
    return clients.compute(role, (same, old) -> old == null || old.closed ? new Client(role) : old);
  }

  private LikelyRequests open(long run, RunSettings settings) throws Exception {
    Reply reply = insist(new Request.OpenRun(run, settings.withRangeWidth(RANGE_WIDTH)));
    RunRecord opened = ((Reply.Run) reply).run();
    return new LikelyRequests(random, map(), opened);
  }

  private ClusterMap map() throws Exception {
    return ClusterMap.CODEC.decode(((Reply.Map) insist(new Request.FetchLatestMap(0))).encoded());
  }

  private void assertThatAnotherRunIsServed() throws Exception {
    LikelyRequests other = open(1000, RunSettings.of(1));
    ClusterMap map = map();
    RunRecord run = map.run(1000).orElseThrow();
    Request.Put put = other.put(map.groupListOf(run)[map.placementOf(run).slotOf(0)], 0, 1, 100);
    assertThat(insist(put))
        .isInstanceOfSatisfying(
            Reply.Answers.class,
            answers -> assertThat(answers.codes()).containsExactly(Answer.SAVED.code()));
  }

  /** Asks again while the node says to, as any client would. */
  private Reply insist(Request request) throws Exception {
    for (int tries = 0; ; tries++) {
      Reply reply = operator.call(address, request);
      boolean again =
          reply instanceof Reply.Busy
              || reply instanceof Reply.Owner
              || (reply instanceof Reply.Answers answers
                  && answers.codes()[0] != Answer.SAVED.code());
      if (!again || tries == 1200) {
        return reply;
      }
      Thread.sleep(100);
    }
  }
}
