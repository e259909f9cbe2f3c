package org.evbuf.cli;

import java.io.IOException;
import java.util.Objects;
import org.evbuf.server.node.JvmFlags;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Tells the launcher a node's JVM flags, which depend on its capacity, its cores and TLS. */
public final class NodeJvm {
  /** If this holds the flags, the launcher doesn't start a JVM to ask for them. */
  static final String VARIABLE = "EVBUF_NODE_JVM";

  private NodeJvm() {}

  /** Takes the arguments of {@code evbuf}. */
  public static void main(String[] args) {
    CommandLine evbuf = Main.commandLine(args);
    NodeCommand node = Objects.requireNonNull(evbuf.getSubcommands().get("node")).getCommand();
    boolean tls;
    try {
      evbuf.parseArgs(Values.rejoin(evbuf, args));
      tls = node.network.credentials.tls();
    } catch (ParameterException | IOException reportedByTheNodeItself) {
      return;
    }
    System.out.println(String.join(" ", JvmFlags.of(node.expectedCapacityBytes(), 1, tls)));
  }
}
