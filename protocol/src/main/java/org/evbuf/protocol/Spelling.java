package org.evbuf.protocol;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/** Numbers and lists as people type them, on the command line and to a gateway alike. */
public final class Spelling {
  /** Each piece may stand for a range of tens of thousands, so their number is bounded too. */
  private static final int MAX_LIST_NUMBERS = Limits.MAX_LISTED_NUMBERS;

  private static final Pattern SEPARATOR = Pattern.compile("\\s*+,\\s*+|\\s++");
  private static final Pattern SPACES = Pattern.compile("\\s++");

  private Spelling() {}

  /**
   * An unsigned 64-bit number, in decimal or after {@code 0x} in hexadecimal. A leading zero
   * doesn't make it octal.
   *
   * @throws NumberFormatException if it is anything else
   */
  public static long unsigned(String text) {
    String digits = text.strip();
    for (int i = 0; i < digits.length(); i++) {
      if (digits.charAt(i) > 'z') {
        throw new NumberFormatException("'" + text + "' has digits other than ASCII ones");
      }
    }
    return digits.regionMatches(true, 0, "0x", 0, 2)
        ? Long.parseUnsignedLong(digits.substring(2), 16)
        : Long.parseUnsignedLong(digits);
  }

  /** The items between commas or spaces. Empty ones stay, for the caller to refuse. */
  public static List<String> items(String text) {
    return List.of(SEPARATOR.split(SPACES.matcher(text.strip()).replaceAll(" "), -1));
  }

  /**
   * The numbers of a list such as {@code 0-3, 7}, each once.
   *
   * @param number reads one, and throws if it is wrong
   * @throws IllegalArgumentException if a range runs backwards, or the list is overlong
   */
  public static int[] numbers(String text, ToIntFunction<String> number) {
    if (text.length() > 8 * MAX_LIST_NUMBERS) {
      throw overlong();
    }
    Set<Integer> numbers = new LinkedHashSet<>();
    long count = 0;
    for (String item : items(SPACES.matcher(text).replaceAll(" ").replaceAll(" ?- ?", "-"))) {
      int dash = item.indexOf('-', 1);
      int first = number.applyAsInt(dash < 0 ? item : item.substring(0, dash));
      int last = dash < 0 ? first : number.applyAsInt(item.substring(dash + 1));
      if (last < first) {
        throw new IllegalArgumentException("the range " + first + "-" + last + " runs backwards");
      }
      count += 1L + last - first;
      if (count > MAX_LIST_NUMBERS) {
        throw overlong();
      }
      for (long each = first; each <= last; each++) {
        numbers.add((int) each);
      }
    }
    return numbers.stream().mapToInt(Integer::intValue).toArray();
  }

  /** The list from which {@link #numbers} reads these, such as {@code 0-3,7}. */
  public static String ranges(BitSet numbers) {
    StringJoiner list = new StringJoiner(",");
    for (int first = numbers.nextSetBit(0); first >= 0; ) {
      int end = numbers.nextClearBit(first);
      list.add(end == first + 1 ? Integer.toString(first) : first + "-" + (end - 1));
      first = numbers.nextSetBit(end);
    }
    return list.toString();
  }

  private static IllegalArgumentException overlong() {
    return new IllegalArgumentException("a list holds at most " + MAX_LIST_NUMBERS + " numbers");
  }
}
