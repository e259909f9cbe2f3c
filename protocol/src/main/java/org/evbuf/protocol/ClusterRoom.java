package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What some nodes can hold together, with their replicas placed at best. All groups grow alike, so
 * the buffer is full when one node is. And no zone has two copies of a group, so a zone's room
 * beyond one copy of everything is of no use.
 */
public final class ClusterRoom {
  /** With so many groups, nothing is lost by giving each node a whole number of replicas. */
  private static final int COUNTLESS_GROUPS = 1 << 24;

  private static final int HALVINGS = 80;

  private final Map<String, List<Long>> roomByZone = new TreeMap<>();
  private final int replicas;

  public ClusterRoom(Collection<NodeReport> nodes, int replicas) {
    this.replicas = replicas;
    for (NodeReport node : nodes) {
      roomByZone
          .computeIfAbsent(node.zone(), first -> new ArrayList<>())
          .add(node.gauges().usableBytes());
    }
  }

  /** The bytes of events, each counted once, that so many groups hold when the first node fills. */
  public long heldBytes(int groups) {
    double fits = 0;
    double tooLarge = (double) totalBytes();
    for (int i = 0; i < HALVINGS; i++) {
      double groupBytes = (fits + tooLarge) / 2;
      if (placesFor(groups, groupBytes) >= (long) groups * replicas) {
        fits = groupBytes;
      } else {
        tooLarge = groupBytes;
      }
    }
    return Math.round(fits * groups);
  }

  private long placesFor(int groups, double groupBytes) {
    long places = 0;
    for (List<Long> zone : roomByZone.values()) {
      double inZone = 0;
      for (long bytes : zone) {
        inZone += Math.floor(bytes / groupBytes);
      }
      places += (long) Math.min(groups, inZone);
    }
    return places;
  }

  /** The share of all the room that can't be filled because the zones are unequal, from 0 to 1. */
  public double shareLostToZones() {
    return 1 - (double) replicas * heldBytes(COUNTLESS_GROUPS) / Math.max(1, totalBytes());
  }

  /** The zones in which more room would let the buffer hold more, by name. */
  public List<String> limitingZones() {
    long heldBytes = heldBytes(COUNTLESS_GROUPS);
    return roomByZone.entrySet().stream()
        .filter(zone -> sum(zone.getValue()) <= heldBytes + heldBytes / 100)
        .map(Map.Entry::getKey)
        .toList();
  }

  private long totalBytes() {
    return roomByZone.values().stream().mapToLong(ClusterRoom::sum).sum();
  }

  private static long sum(List<Long> bytes) {
    return bytes.stream().mapToLong(Long::longValue).sum();
  }
}
