package org.evbuf.server.node;

import java.io.IOException;
import java.nio.file.Path;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.peer.Markers;

/**
 * Stands between a node and its file and sockets, for tests and benchmarks that inject faults. Only
 * code that calls {@code Node.start} can supply one: no setting or request reaches it. Its methods
 * are called at start.
 */
public interface Wiring {
  /** Nothing in between. */
  Wiring DIRECT = new Wiring() {};

  /** Opens the node's data. One that doesn't call this default needs no folder. */
  default DataFile open(Path folder, long capacityBytes) throws IOException {
    return file(DataFolder.open(folder, capacityBytes));
  }

  default DataFile file(DataFile real) {
    return real;
  }

  default Markers markers(Path folder) {
    return new MarkerFiles(folder);
  }

  /** A dialler that the node will use, on its event loop. */
  default Link.Dialer dialer(Link.Dialer real) {
    return real;
  }

  /** The listener that accepted links will call, on the event loop. */
  default Link.Listener listener(Link.Listener node) {
    return node;
  }
}
