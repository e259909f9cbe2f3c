package org.evbuf.server.peer;

import java.util.Arrays;

/** How full nodes are, or a run's shares of them. It reads like {@link PeerMessage.Pressure}. */
public record Level(int warningHops, int[] fillWithin) {
  public static Level own(boolean warns, int fillPermille, int hops) {
    int[] fills = new int[hops];
    Arrays.fill(fills, fillPermille);
    return new Level(warns ? hops : 0, fills);
  }

  /** The worse of this and a neighbour's, which is a hop further away. */
  public Level merge(Level heard) {
    int[] fills = fillWithin.clone();
    int[] theirs = heard.fillWithin;
    for (int hop = 1; hop < fills.length && theirs.length > 0; hop++) {
      fills[hop] = Math.max(fills[hop], theirs[Math.min(hop, theirs.length) - 1]);
    }
    return new Level(Math.max(warningHops, heard.warningHops - 1), fills);
  }

  public int fillPermille() {
    return fillWithin[fillWithin.length - 1];
  }
}
