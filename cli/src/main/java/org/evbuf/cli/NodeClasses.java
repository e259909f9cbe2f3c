package org.evbuf.cli;

import java.io.IOException;
import org.evbuf.warmup.ClassLoading;

/**
 * Loads a node's classes and exits, so that the launcher can have the JVM record them. A node can't
 * make that record itself, as it is written at an orderly exit.
 */
public final class NodeClasses {
  private NodeClasses() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    NodeJvm.main(new String[] {"node", "--capacity", "1G"});
    ClassLoading.run();
  }
}
