package org.evbuf.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.core.ClientCore;
import org.evbuf.client.core.PutWatch;
import org.evbuf.client.core.routing.MapCache;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real client and node, with a link between them that needs 3.5 s for the largest fragment. */
@Timeout(120)
@Tag("slow")
class SlowUplinkTest {
  private static final long RUN = 1;

  private final EventLoopGroup loops = Transport.newLoops(1, "test");
  private LocalCluster cluster;
  private SlowProxy proxy;
  private Transport transport;
  private EvbufClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.start(folder, 1);
    proxy = new SlowProxy(cluster.address(0));
    ClientOptions options =
        ClientOptions.of(cluster.addresses()).withDeadline(Duration.ofSeconds(30));
    transport = new Transport(loops.next(), options.credentials());
    client =
        new ClientCore(
            options,
            new ClientThreads.NettyLoop(loops.next()),
            (address, listener) -> transport.dial(proxy.address(), listener),
            new SplittableRandom(),
            new MapCache(),
            reported -> {},
            transport::close,
            PutWatch.NONE);
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    proxy.close();
    cluster.close();
  }

  @Test
  void aPutThatIsStillLeavingIsNoSilence() {
    assertThat(putLargest()).isEqualTo(Answer.SAVED);
  }

  /** The test above can pass without them, as a closed link still delivers what it has taken. */
  @Test
  void theNodeShowsSignsOfLifeWhileALargeCallArrives() {
    CompletableFuture<Response> first = new CompletableFuture<>();
    Link.Listener listener =
        new Link.Listener() {
          @Override
          public void onFrame(Link link, ByteBuf frame) {
            first.complete(Response.CODEC.decode(frame));
          }

          @Override
          public void onClosed(Link link, Link.Ending ending, String reason) {
            first.completeExceptionally(new IOException(reason));
          }
        };
    Call large = new Call(1, 0, new Request.Probe(new byte[Limits.MAX_FRAGMENT_BYTES]));

    loops.execute(
        () -> {
          Link link = transport.dial(proxy.address(), listener);
          link.send(Call.CODEC, large);
          link.flush();
        });

    assertThat(first.join()).isEqualTo(new Response(Response.UNASKED, new Reply.Done()));
  }

  @Test
  void aLinkThatTakesAPutAndDeliversOnlyAPartIsGivenUp() {
    proxy.nextLinkBytes = 1 << 20;

    assertThat(putLargest()).isEqualTo(Answer.SAVED);
    assertThat(proxy.links).hasValueGreaterThan(1);
  }

  private Answer putLargest() {
    client.admin().openRun(RUN, RunSettings.of(1)).join();
    return client.put(RUN, 0, 0, new byte[Limits.MAX_FRAGMENT_BYTES]).join().answer();
  }
}
