package org.evbuf.protocol;

import java.util.List;
import org.evbuf.protocol.wire.AtMost;

/**
 * The readout that made the next so many rows of a message of puts. A gateway's message has
 * several.
 */
public record Sender(@AtMost(ClientName.MAX_BYTES) String name, int rows) {
  public Sender {
    if (rows < 1) {
      throw new IllegalArgumentException("a sender has a row or more");
    } else if (name.length() > ClientName.MAX_CHARS) {
      throw new IllegalArgumentException("a sender's name is too long");
    }
  }

  static void check(List<Sender> senders, byte[] table) {
    long rows = 0;
    for (Sender sender : senders) {
      rows += sender.rows;
    }
    if (rows > new FragmentTable(table).count()) {
      throw new IllegalArgumentException("the senders have more rows than their message");
    }
  }
}
