package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.Admin;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.NodeSurvey;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Denials;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.Packet;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster beside nodes that run an earlier or a later release. */
@Tag("slow")
class OtherReleaseTest {
  private static final int REFUSAL_TAG = 2;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "the node speaks protocol version 15 to clients and 17 to nodes, not 18",
        "the node needs credentials"
      })
  void nodesThatRefuseTheOperatorAreNotGivenUp(String refusal) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      Admin admin = client.admin();
      ClusterMap map = admin.map().join();
      long id = admin.describe(cluster.address(2)).join().id();
      cluster.stop(1);
      cluster.stop(2);
      try (ServerSocket other =
          refusingAt(cluster.address(2), Denials.naming(map.clusterId(), refusal))) {
        String address = "127.0.0.1:" + other.getLocalPort();
        NodeSurvey survey = admin.survey().join();
        assertThatThrownBy(
                admin.salvage(cluster.address(0), ClusterMap.CONTROLLER, List.of(), survey)::join)
            .hasMessageContainingAll("nothing was done", address);
        assertThatThrownBy(admin.declareLost(List.of(id))::join)
            .hasMessageContainingAll("a node that answers is not lost", address);
      }
    }
  }

  /** Answers each greeting as a node of any release refuses it. */
  private static ServerSocket refusingAt(String address, String reason) throws IOException {
    ServerSocket port =
        new ServerSocket(Addresses.parse(address).getPort(), 0, InetAddress.getLoopbackAddress());
    byte[] words = reason.getBytes(StandardCharsets.UTF_8);
    new Thread(
            () -> {
              while (!port.isClosed()) {
                try (Socket link = port.accept()) {
                  DataInputStream in = new DataInputStream(link.getInputStream());
                  in.readNBytes(in.readInt());
                  DataOutputStream out = new DataOutputStream(link.getOutputStream());
                  out.writeInt(1 + Integer.BYTES + words.length);
                  out.write(REFUSAL_TAG);
                  out.writeInt(words.length);
                  out.write(words);
                } catch (IOException ended) {
                  // The port or one link has been closed.
                }
              }
            })
        .start();
    return port;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatIsNoMemberRaisesNoLevel(boolean namesTheCluster) throws Exception {
    StoredData.unpack("/format-14/data.gz", folder);
    NodeOptions options =
        NodeOptions.of(folder, NodeOptions.AS_ON_DISK, "127.0.0.1:" + Ports.freeBlock());
    try (Node node = Node.start(options.withZone("a"))) {
      StoredDataTest.awaitNewAddress(node);
      greetAtTheHighestLevel(node, namesTheCluster ? node.map().clusterId() : 0);
    }
    assertThat(StoredData.inspect(folder).formatVersion()).isEqualTo(14);
  }

  @Test
  void norThatOfANodeThatHasYetToJoin() throws Exception {
    try (Node node =
        Node.start(NodeOptions.of(folder, 128 << 20, "127.0.0.1:" + Ports.freeBlock()))) {
      greetAtTheHighestLevel(node, 0);
    }
    assertThat(StoredData.inspect(folder).formatVersion()).isEqualTo(Release.OWN.lowestLevel());
  }

  /** Returns when the node has had ample time to mark its file. */
  private static void greetAtTheHighestLevel(Node node, long clusterId) throws Exception {
    Packet plain =
        new Packet(
            new Packet.Sender(99, "127.0.0.1:" + Ports.freeBlock(), 1, 1),
            clusterId,
            0,
            0,
            1,
            0,
            NodeHealth.UNKNOWN,
            List.of());
    Packet packet =
        new Packet(
            Release.OWN.highestLevel(),
            plain.from(),
            clusterId,
            0,
            0,
            1,
            0,
            0,
            plain.health(),
            plain.work(),
            List.of());
    EventLoopGroup loops = Transport.newLoops(1, "later-node");
    EventLoop loop = loops.next();
    Transport transport = new Transport(loop, Credentials.none(Role.NODE));
    CompletableFuture<String> closed = new CompletableFuture<>();
    Link.Listener listener =
        new Link.Listener() {
          @Override
          public void onFrame(Link link, ByteBuf frame) {}

          @Override
          public void onClosed(Link link, Link.Ending ending, String reason) {
            closed.complete(reason);
          }
        };
    try {
      loop.execute(
          () -> {
            Link link = transport.dial(node.address(), listener);
            link.send(Packet.CODEC, packet);
            link.flush();
          });
      assertThat(closed.completeOnTimeout("open", 3, TimeUnit.SECONDS).get()).isEqualTo("open");
    } finally {
      transport.close();
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
