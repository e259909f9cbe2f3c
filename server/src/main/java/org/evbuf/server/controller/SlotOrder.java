package org.evbuf.server.controller;

import java.util.Collection;
import java.util.Comparator;
import org.evbuf.protocol.ClusterMap;

/**
 * Where in a round of the group list each group gets its range. A node's groups must sit far apart:
 * at the full rate, neighbours' ranges come within a millisecond of each other, and a node with
 * many would get seconds' worth of its load at once. A slot follows from the group's number alone,
 * so that runs go on sharing one group list when replicas move.
 */
final class SlotOrder {
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final int firstGroups;

  SlotOrder(ClusterMap.Shape shape) {
    firstGroups = shape.nodes() * shape.groupsPerNode();
  }

  /** Whether the group is one of those that forming the cluster laid out, and numbered in order. */
  boolean isFirst(int group) {
    return group <= firstGroups;
  }

  /** From 0 to 1. Later groups are scattered among the first. */
  double placeOf(int group) {
    return isFirst(group) ? (group - 1.0) / firstGroups : scatter(group);
  }

  /** Maps numbers to places from 0 to 1, with consecutive ones far apart. */
  static double scatter(int number) {
    // Not the remainder of a double, which would make a large repair's plan ten times slower.
    double turns = number * GOLDEN_RATIO;
    return turns - Math.floor(turns);
  }

  Comparator<ClusterMap.Group> byDistanceFrom(Collection<Integer> others) {
    return Comparator.comparingDouble(group -> distance(group.id(), others));
  }

  /** How far a group sits from the nearest of these, as a share of the group list. */
  double distance(int group, Collection<Integer> others) {
    double nearest = 1;
    for (int other : others) {
      double apart = Math.abs(placeOf(group) - placeOf(other));
      nearest = Math.min(nearest, Math.min(apart, 1 - apart));
    }
    return nearest;
  }
}
