package org.evbuf.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.evbuf.protocol.wire.AtMost;

/**
 * A kind of event, and the subdetectors that it reads out.
 *
 * @param words the subdetectors' bits, as {@link BitSet#toLongArray} gives them
 */
public record TriggerType(
    @AtMost(Limits.MAX_TEXT_BYTES) String name,
    @AtMost(Limits.MAX_SUBDETECTORS / Long.SIZE) List<Long> words) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,31}");

  public TriggerType {
    checkName(name);
    words = List.copyOf(words);
    if (words.isEmpty()
        || words.get(words.size() - 1) == 0
        || words.size() > Limits.MAX_SUBDETECTORS / Long.SIZE) {
      throw badList(name);
    }
  }

  public static TriggerType of(String name, BitSet subdetectors) {
    return new TriggerType(name, Arrays.stream(subdetectors.toLongArray()).boxed().toList());
  }

  /** Reads {@code calib=0-3,7}. */
  public static TriggerType parse(String text) {
    String[] parts = text.split("=", 2);
    if (parts.length < 2) {
      throw new IllegalArgumentException(
          "a type is given with its subdetectors, as in calib=0-3,7");
    }
    String name = parts[0].strip();
    checkName(name);
    BitSet subdetectors = new BitSet();
    Arrays.stream(Spelling.numbers(parts[1], word -> subdetector(name, word)))
        .forEach(subdetectors::set);
    return of(name, subdetectors);
  }

  private static int subdetector(String name, String word) {
    if (!word.matches("[0-9]{1,9}") || Integer.parseInt(word) >= Limits.MAX_SUBDETECTORS) {
      throw badList(name);
    }
    return Integer.parseInt(word);
  }

  private static IllegalArgumentException badList(String name) {
    return new IllegalArgumentException(
        "type %s must list subdetectors from 0 to %d, as in %s=0-3,7"
            .formatted(name, Limits.MAX_SUBDETECTORS - 1, name));
  }

  public static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a type's name has 1 to 32 letters, digits, - and _, and starts with a letter or digit");
    }
  }

  /** The types that a claim or a sample asks for, in order and each once. */
  public static List<String> choice(List<String> names) {
    List<String> distinct = names.stream().distinct().sorted().toList();
    if (distinct.size() > Limits.MAX_TYPES) {
      throw new IllegalArgumentException("a call may name up to " + Limits.MAX_TYPES + " types");
    }
    distinct.forEach(TriggerType::checkName);
    return distinct;
  }

  public boolean includes(int subdetector) {
    int word = subdetector >>> 6;
    return word < words.size() && (words.get(word) >>> subdetector & 1) != 0;
  }

  public BitSet subdetectors() {
    return BitSet.valueOf(words.stream().mapToLong(Long::longValue).toArray());
  }

  /** As {@link #parse} reads it. */
  @Override
  public String toString() {
    return name + "=" + Spelling.ranges(subdetectors());
  }
}
