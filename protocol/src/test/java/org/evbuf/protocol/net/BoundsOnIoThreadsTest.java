package org.evbuf.protocol.net;

import org.evbuf.protocol.Role;

/** The same bounds hold for a node as a whole when its clients are spread over threads. */
class BoundsOnIoThreadsTest extends BoundsTest {
  @Override
  void prepare(Endpoint node) {
    IoThreadsTest.threadsOf(node, endpoint(Role.NODE), endpoint(Role.NODE));
  }
}
