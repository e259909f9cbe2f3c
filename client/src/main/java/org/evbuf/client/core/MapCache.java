package org.evbuf.client.core;

import java.util.Arrays;
import org.evbuf.protocol.ClusterMap;

/**
 * The last map that any client of a process decoded, so that thousands of them hold one copy and
 * few fetch a new one. Any thread may use it.
 */
public final class MapCache {
  private record Entry(byte[] encoded, Atlas atlas) {}

  private volatile Entry last = new Entry(new byte[0], Atlas.NONE);

  Atlas decode(byte[] encoded) {
    Entry entry = last;
    if (!Arrays.equals(entry.encoded, encoded)) {
      entry = new Entry(encoded, new Atlas(ClusterMap.CODEC.decode(encoded)));
      last = entry;
    }
    return entry.atlas;
  }

  Atlas last() {
    return last.atlas;
  }
}
