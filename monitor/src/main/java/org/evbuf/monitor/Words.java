package org.evbuf.monitor;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Numbers and lists as they read in a sentence, the same in every locale. */
final class Words {
  private static final int MOST_NAMES = 4;
  private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");

  private Words() {}

  static String number(double value) {
    boolean small = value < 10 && value != Math.rint(value);
    return String.format(Locale.ROOT, small ? "%.1f" : "%,.0f", value);
  }

  /** "1 event", "2,000 events". */
  static String count(long count, String noun) {
    return number((double) count) + " " + noun + (count == 1 ? "" : "s");
  }

  static String bytes(double bytes) {
    double scaled = bytes;
    int unit = 0;
    for (; scaled >= 999.5 && unit < BYTE_UNITS.size() - 1; unit++) {
      scaled /= 1000;
    }
    return number(scaled) + " " + BYTE_UNITS.get(unit);
  }

  static String duration(long ms) {
    if (ms < 2_000) {
      return number((double) ms) + " ms";
    } else if (ms < 120_000) {
      return Math.round(ms / 1e3) + " s";
    }
    return ms < 7_200_000 ? Math.round(ms / 6e4) + " min" : number(Math.rint(ms / 3.6e6)) + " h";
  }

  /** A forecast: "about 4 min". */
  static String about(long seconds) {
    return "about " + duration(Math.max(2, seconds) * 1000);
  }

  static String id(long node) {
    return String.format("%016x", node);
  }

  static String percent(int permille) {
    return permille / 10 + "%";
  }

  /** "25%". A share that is too small to round to 1% still shows. */
  static String share(double share) {
    return share > 0 && share < 0.005 ? "under 1%" : Math.round(100 * share) + "%";
  }

  /** "node a", "nodes a and b", "nodes a, b, c, d and 7 more". */
  static String named(String noun, List<?> things) {
    List<String> names = things.stream().limit(MOST_NAMES).map(Words::plain).toList();
    if (things.size() == 1) {
      return noun + " " + names.get(0);
    }
    boolean cut = things.size() > MOST_NAMES;
    int before = cut ? MOST_NAMES : names.size() - 1;
    String last = cut ? number(things.size() - MOST_NAMES) + " more" : names.get(before);
    return noun + "s " + String.join(", ", names.subList(0, before)) + " and " + last;
  }

  /** "1,2,3", as a command takes them. */
  static String commas(List<Integer> numbers) {
    return numbers.stream().map(Object::toString).collect(Collectors.joining(","));
  }

  static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static String capitalised(String text) {
    return Character.toUpperCase(text.charAt(0)) + text.substring(1);
  }

  /** The form of a verb that agrees with a count. */
  static String verb(long count, String singular, String plural) {
    return count == 1 ? singular : plural;
  }

  /** Users' text, without the characters that would steer a terminal or break a line. */
  static String plain(Object text) {
    return text.toString().replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
  }

  /** The slower of the two. */
  static String diskDelay(int syncMs, int readMs) {
    return readMs > syncMs ? "a read takes " + duration(readMs) : "fsync takes " + duration(syncMs);
  }
}
