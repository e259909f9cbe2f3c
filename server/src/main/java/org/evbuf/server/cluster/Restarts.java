package org.evbuf.server.cluster;

import java.io.IOException;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.config.Installation;
import org.evbuf.server.support.Refusals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts the node onto the release that is installed. No path or code comes from the caller. */
public final class Restarts {
  private static final Logger LOG = LoggerFactory.getLogger(Restarts.class);

  private final Installation installation;
  private final IntSupplier clusterLevel;

  Restarts(Installation installation, IntSupplier clusterLevel) {
    this.installation = installation;
    this.clusterLevel = clusterLevel;
  }

  public Reply describe() {
    return withInstalled(installed -> new Reply.Installed(Release.OWN, installed));
  }

  public Reply restart(Release onto) {
    return onto.equals(Release.OWN)
        ? new Reply.Done()
        : withInstalled(installed -> restart(onto, installed));
  }

  private Reply restart(Release onto, Release installed) {
    if (!onto.equals(installed)) {
      return Refusals.invalid("%s is installed, and not %s".formatted(installed, onto));
    } else if (!onto.speaks(clusterLevel.getAsInt())) {
      return Refusals.invalid(
          "%s lacks the cluster's level, %d".formatted(onto, clusterLevel.getAsInt()));
    }
    LOG.info("This node exits, to be started with {}", onto);
    installation.restart();
    return new Reply.Done();
  }

  private Reply withInstalled(Function<Release, Reply> answer) {
    try {
      return answer.apply(installation.release());
    } catch (IOException e) {
      return Refusals.invalid("the installed release can't be read: " + e);
    }
  }
}
