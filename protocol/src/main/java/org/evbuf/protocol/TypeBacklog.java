package org.evbuf.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How filters attend to one trigger type of a run.
 *
 * @param oldestMs how long its first event has been on offer to them, or 0
 * @param sinceClaimMs since one claimed such an event: 0 while one holds a claim, and {@code
 *     Long.MAX_VALUE} if none is known to have
 */
public record TypeBacklog(String type, long oldestMs, long sinceClaimMs) {
  /** The types in both sets of groups. */
  static List<TypeBacklog> sum(List<TypeBacklog> some, List<TypeBacklog> others) {
    Map<String, TypeBacklog> byType = new LinkedHashMap<>();
    Stream.concat(some.stream(), others.stream())
        .forEach(each -> byType.merge(each.type, each, TypeBacklog::plus));
    return List.copyOf(byType.values());
  }

  private TypeBacklog plus(TypeBacklog other) {
    return new TypeBacklog(
        type, Math.max(oldestMs, other.oldestMs), Math.min(sinceClaimMs, other.sinceClaimMs));
  }
}
