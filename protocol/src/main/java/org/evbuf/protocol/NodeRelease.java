package org.evbuf.protocol;

import java.util.List;
import org.evbuf.protocol.wire.Release;

/**
 * What a node says of its release, and of those of its gateways and other clients.
 *
 * @param diskLevel the highest level for which its file is marked
 */
public record NodeRelease(Release release, int diskLevel, List<Clients> clients) {
  /** Of a node of this release that has no clients. */
  public static final NodeRelease PLAIN =
      new NodeRelease(Release.OWN, Release.OWN.lowestLevel(), List.of());

  /** The clients of one release: how many links they have, and the first few of their hosts. */
  public record Clients(Release release, int links, List<String> hosts) {}
}
