package org.evbuf.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.testkit.Caller;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node on a real file and real sockets. */
@Timeout(120)
@Tag("slow")
class NodeTest {
  @TempDir Path folder;

  private final Caller operator = new Caller(Credentials.none(Role.OPERATOR));
  private LocalCluster cluster;
  private int group;

  @BeforeEach
  void start() throws Exception {
    cluster = LocalCluster.start(folder, 1);
    RunRecord run = ((Reply.Run) call(new Request.OpenRun(1, RunSettings.of(2)))).run();
    ClusterMap map =
        ClusterMap.CODEC.decode(((Reply.Map) call(new Request.FetchLatestMap(0))).encoded());
    group = map.groupListOf(run)[map.placementOf(run).slotOf(0)];
  }

  @AfterEach
  void stop() {
    operator.close();
    cluster.close();
  }

  private Reply call(Request request) throws IOException, InterruptedException {
    Reply reply = operator.call(cluster.address(0), request);
    while (reply instanceof Reply.Busy || reply instanceof Reply.Owner) {
      Thread.sleep(20);
      reply = operator.call(cluster.address(0), request);
    }
    return reply;
  }

  private Answer put(int subdetector, byte[] value) throws IOException, InterruptedException {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(
        table, 0, subdetector, value.length, FragmentHasher.hash(value, 0, value.length));
    Fragments fragments = new Fragments(ByteBufUtil.getBytes(table), Unpooled.wrappedBuffer(value));
    return Answer.of(((Reply.Answers) call(new Request.Put(group, 1, fragments))).codes()[0]);
  }

  private byte[] get(int subdetector) throws IOException, InterruptedException {
    return ByteBufUtil.getBytes(((Reply.Page) call(read(subdetector))).fragments().values());
  }

  private Request read(int subdetector) {
    return new Request.Read(group, 1, 0, subdetector, 0, subdetector, Selection.ALL, 0, 1);
  }

  private NodeOptions options(Path data, long capacityBytes) {
    return NodeOptions.of(data, capacityBytes, cluster.address(0));
  }

  @Test
  void aFragmentOfTheLargestSizeSurvivesARestart() throws Exception {
    byte[] value = new byte[Limits.MAX_FRAGMENT_BYTES];
    Arrays.fill(value, (byte) 7);
    assertThat(put(0, value)).isEqualTo(Answer.SAVED);
    Node before = cluster.node(0);
    long id = before.report().id();
    cluster.restart(0);
    before.await();
    assertThat(Arrays.equals(get(0), value)).isTrue();
    assertThat(cluster.node(0).report().id()).isEqualTo(id);
  }

  @Test
  void aBlockThatFailsOnlyForAWhileIsNotDamaged() throws Exception {
    String text = "saved ".repeat(10_000);
    assertThat(put(0, text.getBytes(UTF_8))).isEqualTo(Answer.SAVED);
    cluster.stop(0);
    FaultyFile file = new FaultyFile();
    file.unreadableFrom =
        Files.readString(DataFolder.fileIn(cluster.dataFolder(0)), ISO_8859_1).indexOf(text)
            + text.length() / 2L;
    file.unreadableTo = file.unreadableFrom + 1;

    // The second start finds the damage in a checkpoint.
    for (int start = 0; start < 2; start++) {
      cluster.restart(0, file);
      assertThat(put(1, new byte[1])).isEqualTo(Answer.SAVED);
      while (!(operator.call(cluster.address(0), read(0)) instanceof Reply.Busy busy
          && busy.ifItLasts() == Answer.DAMAGED)) {
        Thread.sleep(20);
      }
      Thread.sleep(start == 0 ? 6_000 : 0);
    }
    file.unreadableTo = 0;

    assertTimeoutPreemptively(
        Duration.ofSeconds(30), () -> assertThat(get(0)).asString(UTF_8).isEqualTo(text));
  }

  @Test
  void aFailedSyncStopsTheNodeAndAcknowledgesNothing() throws Exception {
    FaultyFile file = new FaultyFile();
    cluster.restart(0, file);
    assertThat(put(0, new byte[] {1})).isEqualTo(Answer.SAVED);
    Node node = cluster.node(0);
    file.forceFails = true;
    assertThatIOException().isThrownBy(() -> put(1, new byte[] {2}));
    assertThatIOException().isThrownBy(node::await).withMessageContaining("Input/output error");
    assertThat(file.failedForces).hasValue(1);
    assertThatIllegalStateException().isThrownBy(node::report);
    assertThatIllegalStateException().isThrownBy(() -> cluster.stop(0));
    cluster.restart(0);
    assertThat(get(0)).containsExactly(1);
  }

  @Test
  void aNodeWhoseDataIsDeletedSavesNothingMoreAndKeepsItForARescue() throws Exception {
    assertThat(put(0, new byte[] {1})).isEqualTo(Answer.SAVED);
    Path data = DataFolder.fileIn(cluster.dataFolder(0));
    Files.delete(data);
    assertThatIOException().isThrownBy(() -> put(1, new byte[] {2}));

    String advice = cluster.node(0).failure().orElseThrow().toString();
    Files.copy(Path.of(advice.replaceAll(".* (/proc/\\S+) .*", "$1")), data);
    assertThatIllegalStateException().isThrownBy(() -> cluster.stop(0));
    cluster.restart(0);
    assertThat(get(0)).containsExactly(1);
  }

  @Test
  void aNodeWithoutPutsNoticesThatItsFolderHasMoved() throws Exception {
    Files.move(cluster.dataFolder(0), folder.resolve("moved"));
    assertThatIOException().isThrownBy(cluster.node(0)::await).withMessageContaining("was moved");
    assertThatIllegalStateException().isThrownBy(() -> cluster.stop(0));
  }

  @Test
  void aBugStopsTheNode() throws Exception {
    cluster.restart(0, spoilingFrames(frame -> null));
    assertThatIOException().isThrownBy(() -> call(new Request.Describe()));
    assertThatIOException()
        .isThrownBy(cluster.node(0)::await)
        .withCauseInstanceOf(NullPointerException.class);
    assertThatIllegalStateException().isThrownBy(() -> cluster.stop(0));
  }

  @Test
  void aNodeStopsThoughItCanStartNoThread() throws Exception {
    // A new thread copies this from the one that makes it, and so can't be made.
    ThreadLocal<Boolean> noThreads =
        new InheritableThreadLocal<>() {
          @Override
          protected Boolean childValue(Boolean parents) {
            throw new OutOfMemoryError("unable to create native thread");
          }
        };
    assertStopsAfter(
        frame -> {
          noThreads.set(true);
          ThreadExecutorMap.currentExecutor().execute(noThreads::remove);
          return null;
        },
        NullPointerException.class);
  }

  @Test
  void aNodeThatLosesItsLoopStops() throws Exception {
    assertStopsAfter(
        frame -> {
          var unused = ThreadExecutorMap.currentExecutor().shutdownGracefully(0, 0, SECONDS);
          return frame;
        },
        RuntimeException.class);
  }

  /** The fault strikes on the node's loop. A new node must then get its port and its folder. */
  private void assertStopsAfter(UnaryOperator<ByteBuf> fault, Class<? extends Throwable> cause)
      throws Exception {
    AtomicBoolean struck = new AtomicBoolean();
    cluster.restart(
        0,
        spoilingFrames(
            frame -> {
              struck.set(true);
              return fault.apply(frame);
            }));
    while (!struck.get()) {
      // The first may go to the link that the restart broke.
      var unused = catchThrowable(() -> call(new Request.Describe()));
    }
    assertTimeoutPreemptively(
        Duration.ofSeconds(20),
        () ->
            assertThatIOException().isThrownBy(cluster.node(0)::await).withCauseInstanceOf(cause));
    assertThatIllegalStateException().isThrownBy(() -> cluster.stop(0));
    cluster.restart(0);
    assertThat(put(0, new byte[] {1})).isEqualTo(Answer.SAVED);
  }

  @Test
  void aMalformedFrameCostsOnlyItsLink() throws Exception {
    cluster.restart(
        0, spoilingFrames(frame -> frame.readableBytes() > 200 ? frame.slice(0, 100) : frame));
    assertThatIOException().isThrownBy(() -> put(0, new byte[200])).withMessageContaining("BROKEN");
    assertThat(put(0, new byte[1])).isEqualTo(Answer.SAVED);
  }

  private static Wiring spoilingFrames(UnaryOperator<ByteBuf> spoil) {
    return new Wiring() {
      @Override
      public Link.Listener listener(Link.Listener node) {
        return new Link.Listener() {
          @Override
          public void onFrame(Link link, ByteBuf frame) {
            node.onFrame(link, spoil.apply(frame));
          }

          @Override
          public void onClosed(Link link, Link.Ending ending, String reason) {
            node.onClosed(link, ending, reason);
          }
        };
      }
    };
  }

  @Test
  void aStartThatFailsSaysWhyAndFreesTheFolder() throws Exception {
    Path other = folder.resolve("other");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Node.start(options(other, 1 << 20)))
        .withMessageContaining("at least 128 MiB");
    assertThatIOException()
        .isThrownBy(() -> Node.start(options(cluster.dataFolder(0), NodeOptions.AS_ON_DISK)))
        .withMessageContaining("in use by a running node");
    assertThatIOException()
        .isThrownBy(() -> Node.start(options(other, StoreSizes.MIN_CAPACITY_BYTES)))
        .withMessageContaining("cannot listen on " + cluster.address(0));
    cluster.stop(0);
    try (FileChannel file = FileChannel.open(DataFolder.fileIn(other), StandardOpenOption.WRITE)) {
      // At both ends, since the last block is a superblock too, and any one will do.
      byte[] foreign = "something else ".repeat(1000).getBytes(UTF_8);
      file.write(ByteBuffer.wrap(foreign), 0);
      file.write(ByteBuffer.wrap(foreign), file.size() - foreign.length);
    }
    assertThatIOException()
        .isThrownBy(() -> Node.start(options(other, NodeOptions.AS_ON_DISK)))
        .withMessageContaining("cannot use the data in " + other);
    DataFolder.openReadOnly(other).close();
  }
}
