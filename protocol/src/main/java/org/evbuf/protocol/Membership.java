package org.evbuf.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes of a group, as its own log has them.
 *
 * @param index the log index that set it; a greater one is newer
 */
public record Membership(long index, List<Long> voters, List<Long> learners) {
  public static final Membership NONE = new Membership(0, List.of(), List.of());

  public boolean includes(long node) {
    return voters.contains(node) || learners.contains(node);
  }

  public List<Long> all() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public int majority() {
    return voters.size() / 2 + 1;
  }
}
