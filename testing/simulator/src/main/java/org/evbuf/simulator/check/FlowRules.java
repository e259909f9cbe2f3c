package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/**
 * What flow control must keep to in a cluster without a fault, whose readouts put each fragment
 * once. It sees only the frames between clients and nodes.
 */
public final class FlowRules implements Network.Tap {
  /** The payload on its way to a node is what it has been seen to save in so many seconds. */
  private static final int BOUND_S = 2;

  /** A node that has measured nothing yet may take so many units of its limits. */
  private static final int FIRST_UNITS = 32;

  private record Sent(Host client, long id) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Put(long run, byte[] table) {}

  private static final class OfNode {
    final Map<Sent, Put> unanswered = new HashMap<>();

    /** A link may always have its first credit, or one batch. */
    final Map<Host, Long> allowances = new HashMap<>();

    long allowedBytes;
    long unansweredBytes;
    long second;
    long savedInSecond;
    long mostSavedInASecond;
  }

  private final Timeline timeline;
  private final ByteLimits limits;
  private final Map<Host, OfNode> nodes = new HashMap<>();
  private final Set<Key> sent = new HashSet<>();
  private long sentBytes;
  private long savedBytes;

  public FlowRules(Timeline timeline, ByteLimits limits) {
    this.timeline = timeline;
    this.limits = limits;
  }

  @Override
  public void onSend(Host from, Host to, Object message) {
    if (message instanceof Call call && call.request() instanceof Request.Put put) {
      onPut(from, to, call.id(), new Put(put.run(), put.fragments().table()));
    } else if (message instanceof Response response && nodes.containsKey(from)) {
      OfNode node = nodes.get(from);
      Put put = node.unanswered.remove(new Sent(to, response.id()));
      if (put != null) {
        onAnswer(node, put, response.reply());
      }
    }
  }

  private void onPut(Host client, Host to, long id, Put put) {
    FragmentTable rows = new FragmentTable(put.table);
    for (int row = 0; row < rows.count(); row++) {
      if (!sent.add(keyOf(put, rows, row))) {
        throw new Violation(INTERNAL, "%s sent %s twice", client, keyOf(put, rows, row));
      }
    }
    long bytes = rows.valueBytes();
    OfNode node = nodes.computeIfAbsent(to, first -> new OfNode());
    node.unanswered.put(new Sent(client, id), put);
    node.unansweredBytes += bytes;
    sentBytes += bytes;
    long former = node.allowances.getOrDefault(client, 0L);
    node.allowedBytes +=
        node.allowances.merge(client, Math.max(bytes, Limits.FIRST_CREDIT_BYTES), Math::max)
            - former;
    long boundBytes =
        node.allowedBytes
            + Math.max((long) FIRST_UNITS * limits.unitBytes(), BOUND_S * node.mostSavedInASecond);
    if (node.unansweredBytes > boundBytes) {
      throw new Violation(
          INTERNAL,
          "%d bytes are on their way to %s, over %d",
          node.unansweredBytes,
          to,
          boundBytes);
    }
  }

  private void onAnswer(OfNode node, Put put, Reply reply) {
    FragmentTable rows = new FragmentTable(put.table);
    node.unansweredBytes -= rows.valueBytes();
    if (node.second != timeline.nowMs() / 1000) {
      node.second = timeline.nowMs() / 1000;
      node.savedInSecond = 0;
    }
    for (int row = 0; row < rows.count(); row++) {
      if (reply instanceof Reply.Answers answers && answers.codes()[row] == Answer.SAVED.code()) {
        savedBytes += rows.length(row);
        node.savedInSecond += rows.length(row);
      } else if (reply instanceof Reply.Owner) {
        // The client's map was old, which is no matter of flow.
        sent.remove(keyOf(put, rows, row));
      }
    }
    node.mostSavedInASecond = Math.max(node.mostSavedInASecond, node.savedInSecond);
  }

  private static Key keyOf(Put put, FragmentTable rows, int row) {
    return new Key(put.run, rows.event(row), rows.subdetector(row));
  }

  /** Of the payloads' bytes. */
  public double sentOverSaved() {
    return (double) sentBytes / savedBytes;
  }
}
