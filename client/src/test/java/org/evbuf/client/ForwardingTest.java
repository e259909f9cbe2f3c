package org.evbuf.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An observer's link to node 0, which it asks to pass calls on. */
@Timeout(120)
class ForwardingTest implements Link.Listener {
  private static final Reply CLOSED = new Reply.Busy(Answer.UNKNOWN, "the link has ended");

  private final EventLoopGroup loops = Transport.newLoops(1, "test");
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
  private LocalCluster cluster;
  private Transport transport;
  private Link link;

  @BeforeEach
  void connect(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.start(folder, 3);
    transport = new Transport(loops.next(), cluster.credentials(Role.OBSERVER));
    link =
        loops.submit(() -> transport.dial(cluster.address(0), this)).syncUninterruptibly().getNow();
  }

  @AfterEach
  void close() {
    transport.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    cluster.close();
  }

  @Test
  void theOtherNodeAnswersByTheClientsRoleUntilItStops() throws InterruptedException {
    while (!(ask(new Request.Forward(cluster.address(1))) instanceof Reply.Owner)) {
      Thread.sleep(100);
    }
    Reply.Description description = (Reply.Description) ask(new Request.Describe());
    assertThat(description.report().address()).isEqualTo(cluster.address(1));
    assertThat(((Reply.Refused) ask(new Request.CloseRun(1))).answer()).isEqualTo(Answer.DENIED);

    cluster.stop(1);
    assertThat(replies.take()).isEqualTo(CLOSED);
  }

  @Test
  void aNodePassesCallsOnlyToItsPeers(@TempDir Path folder) throws Exception {
    try (LocalCluster another = LocalCluster.start(folder, 3)) {
      assertThat(ask(new Request.Forward(another.address(0)))).isInstanceOf(Reply.Busy.class);
    }
    assertThat(ask(new Request.Forward(cluster.address(0)))).isInstanceOf(Reply.Busy.class);
    assertThat(ask(new Request.Hears(cluster.address(0), 1, false))).isEqualTo(new Reply.Count(0));
  }

  @Test
  void aForwardedLinkIsNotForwardedAgain() throws InterruptedException {
    while (!(ask(new Request.Forward(cluster.address(1))) instanceof Reply.Owner)) {
      Thread.sleep(100);
    }
    assertThat(ask(new Request.Forward(cluster.address(2))))
        .isInstanceOfSatisfying(
            Reply.Refused.class, refused -> assertThat(refused.answer()).isEqualTo(Answer.INVALID));
    Reply.Description description = (Reply.Description) ask(new Request.Describe());
    assertThat(description.report().address()).isEqualTo(cluster.address(1));
  }

  private Reply ask(Request request) throws InterruptedException {
    loops.execute(
        () -> {
          link.send(Call.CODEC, new Call(1, 0, request));
          link.flush();
        });
    return replies.take();
  }

  @Override
  public void onFrame(Link from, ByteBuf frame) {
    replies.add(Response.CODEC.decode(frame).reply());
  }

  @Override
  public void onClosed(Link from, Link.Ending ending, String reason) {
    replies.add(CLOSED);
  }
}
