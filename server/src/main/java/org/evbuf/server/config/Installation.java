package org.evbuf.server.config;

import java.io.IOException;
import org.evbuf.protocol.wire.Release;

/** The code that a node would run after a restart. */
public interface Installation {
  /** Of a node that no launcher has started, and so always runs the same. */
  Installation FIXED =
      new Installation() {
        @Override
        public Release release() {
          return Release.OWN;
        }

        @Override
        public void restart() {
          throw new IllegalStateException("no other release is installed");
        }
      };

  /** It may read files, so ask only for an operator. */
  Release release() throws IOException;

  /** Stops the node after this turn, and has its process ask to be started again. */
  void restart();
}
