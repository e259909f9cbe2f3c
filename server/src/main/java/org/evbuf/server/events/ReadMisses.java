package org.evbuf.server.events;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.evbuf.protocol.Limits;

/**
 * The payloads for want of which reads have failed, and will be repeated. They are kept by read, so
 * that none waits for all that a wide scan lacks, whose caller may be long gone.
 */
final class ReadMisses {
  /** Two of the widest reads. Beyond that the widest is forgotten, until it is repeated. */
  static final int MAX_KEYS = 2 * Limits.MAX_BATCH_FRAGMENTS;

  private static final Comparator<Deque<PayloadCache.Key>> SHORTEST_FIRST =
      Comparator.comparingInt(Deque::size);

  private final Predicate<PayloadCache.Key> stillLacking;

  /** The one that has gone longest without a payload comes first. */
  private final List<Deque<PayloadCache.Key>> reads = new ArrayList<>();

  private int keyCount;

  ReadMisses(Predicate<PayloadCache.Key> stillLacking) {
    this.stillLacking = stillLacking;
  }

  void add(List<PayloadCache.Key> missedByOneRead) {
    reads.add(new ArrayDeque<>(missedByOneRead));
    keyCount += missedByOneRead.size();
    while (keyCount > MAX_KEYS) {
      Deque<PayloadCache.Key> widest = Collections.max(reads, SHORTEST_FIRST);
      reads.remove(widest);
      keyCount -= widest.size();
    }
  }

  boolean any() {
    return !reads.isEmpty();
  }

  /**
   * Offers one payload of every read to {@code takeFirst}, so that none starves. Then offers the
   * rest to {@code takeMore}, from the read that is nearest to its answer. Forgets what is taken.
   */
  void offer(Predicate<PayloadCache.Key> takeFirst, Predicate<PayloadCache.Key> takeMore) {
    Set<PayloadCache.Key> taken = new HashSet<>();
    List<Deque<PayloadCache.Key>> served = new ArrayList<>();
    List<Deque<PayloadCache.Key>> passedOver = new ArrayList<>();
    for (Deque<PayloadCache.Key> read : reads) {
      (offerNext(read, takeFirst, taken) ? served : passedOver).add(read);
    }
    for (Deque<PayloadCache.Key> read : reads.stream().sorted(SHORTEST_FIRST).toList()) {
      boolean took = true;
      while (took) {
        took = offerNext(read, takeMore, taken);
      }
    }
    reads.clear();
    reads.addAll(passedOver);
    reads.addAll(served);
    reads.removeIf(Deque::isEmpty);
    keyCount = reads.stream().mapToInt(Deque::size).sum();
  }

  /** Reads overlap, and each repeat is listed anew, so a payload may be taken already. */
  private boolean offerNext(
      Deque<PayloadCache.Key> read, Predicate<PayloadCache.Key> take, Set<PayloadCache.Key> taken) {
    while (!read.isEmpty() && !stillLacking.test(read.element())) {
      read.remove();
    }
    if (read.isEmpty() || !(taken.contains(read.element()) || take.test(read.element()))) {
      return false;
    }
    taken.add(read.remove());
    return true;
  }

  void clear() {
    reads.clear();
    keyCount = 0;
  }
}
