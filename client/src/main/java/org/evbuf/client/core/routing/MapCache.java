package org.evbuf.client.core.routing;

import java.util.Arrays;
import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;

/**
 * The last map that any client of a process got, so that thousands of them hold one copy and few
 * fetch a new one. Any thread may use it.
 */
public final class MapCache {
  private byte[] lastEncoded = new byte[0];
  private volatile MapIndex last = MapIndex.NONE;

  /** The encoded map, or a later version of it. */
  synchronized MapIndex decode(byte[] encoded) {
    if (!Arrays.equals(lastEncoded, encoded)) {
      last = new MapIndex(ClusterMap.CODEC.decode(encoded));
      lastEncoded = encoded;
    }
    return last;
  }

  /** A client's map after the edits, or a later version of it. */
  synchronized MapIndex apply(MapIndex own, List<byte[]> edits) {
    MapIndex base = last.supersedes(own) ? last : own;
    ClusterMap map = base.map;
    for (byte[] edit : edits) {
      map = MapEdit.CODEC.decode(edit).applyTo(map);
    }
    if (map.version() == base.map.version()) {
      return base;
    }
    if (map.clusterId() != last.map.clusterId()) {
      lastEncoded = new byte[0];
    }
    last = new MapIndex(map);
    return last;
  }

  MapIndex last() {
    return last;
  }
}
