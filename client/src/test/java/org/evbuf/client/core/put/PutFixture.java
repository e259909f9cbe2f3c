package org.evbuf.client.core.put;

import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeLoop;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.BeforeEach;

/**
 * A client, and one group's nodes. Times are the fake loop's, so they test the client's decisions
 * and not the machine.
 */
abstract class PutFixture {
  static final int GROUP = 1;

  final FakeCluster cluster = new FakeCluster(5);
  final FakeLoop loop = cluster.loop;
  final EvbufClient client = cluster.client(options -> options.withQueueBytes(8 << 20));
  final FakeNode owner = cluster.node(GROUP);
  final FakeNode follower = cluster.node(GROUP + 1);
  final long event = cluster.firstEventOf(GROUP);

  @BeforeEach
  void prepare() {
    loop.await(client.prepare(RUN));
  }

  CompletableFuture<PutResult> put() {
    return client.put(RUN, event, 0, new byte[] {1});
  }

  /** The owner answers puts with these replies in turn, and then with the last for ever. */
  void scriptPuts(Reply... replies) {
    Deque<Reply> left = new ArrayDeque<>(List.of(replies));
    owner.script =
        request ->
            request instanceof Request.Put ? (left.size() > 1 ? left.remove() : left.peek()) : null;
  }
}
