package org.evbuf.protocol.wire;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalInt;
import java.util.ResourceBundle;
import java.util.regex.Pattern;

/**
 * A release of evbuf, and the levels that it speaks. A level is one set of layouts, for the wire
 * and the disk, and of rules for applying entries. All releases read this record, so it is fixed.
 */
public record Release(
    @AtMost(Release.MAX_NAME_CHARS) String name, int lowestLevel, int highestLevel)
    implements Comparable<Release> {
  static final int MAX_NAME_CHARS = 40;

  /** Levels go on from the disk formats, of which 13 was the last. */
  public static final int FIRST_LEVEL = 14;

  /** What units count as that were stored before there were levels. They are only read. */
  public static final int NO_LEVEL = FIRST_LEVEL - 1;

  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /** This program's. */
  public static final Release OWN = of(ResourceBundle.getBundle("org.evbuf.protocol.wire.release"));

  /** Those that had versions of the protocol in place of levels. */
  public static final Release BEFORE_LEVELS = new Release("0.16.0 or earlier", 0, 0);

  /** A name may come from a stranger, and ends up in logs. */
  public Release {
    if (name.length() > MAX_NAME_CHARS || !name.chars().allMatch(c -> c >= ' ' && c <= '~')) {
      throw new IllegalArgumentException("that is no name of a release");
    }
    if (lowestLevel > highestLevel) {
      throw new IllegalArgumentException("no levels from " + lowestLevel + " to " + highestLevel);
    }
  }

  /** From the {@code release.properties} beside this class, in any release's jar. */
  public static Release of(ResourceBundle properties) {
    return new Release(
        properties.getString("name"),
        Integer.parseInt(properties.getString("lowestLevel")),
        Integer.parseInt(properties.getString("highestLevel")));
  }

  public boolean speaks(int level) {
    return level >= lowestLevel && level <= highestLevel;
  }

  /** The highest level that both speak. */
  public OptionalInt levelWith(Release other) {
    int level = Math.min(highestLevel, other.highestLevel);
    return speaks(level) && other.speaks(level) ? OptionalInt.of(level) : OptionalInt.empty();
  }

  /** By level, and then by the numbers in the name, so that 0.17.10 follows 0.17.9. */
  @Override
  public int compareTo(Release other) {
    return Comparator.comparingInt(Release::highestLevel)
        .thenComparing(Release::numbers, Arrays::compare)
        .thenComparing(Release::name)
        .thenComparingInt(Release::lowestLevel)
        .compare(this, other);
  }

  private BigInteger[] numbers() {
    return NUMBER
        .matcher(name)
        .results()
        .map(number -> new BigInteger(number.group()))
        .toArray(BigInteger[]::new);
  }

  /** Such as "0.18.0 (levels 14 to 15)". */
  @Override
  public String toString() {
    if (highestLevel < FIRST_LEVEL) {
      return name;
    }
    return lowestLevel == highestLevel
        ? "%s (level %d)".formatted(name, highestLevel)
        : "%s (levels %d to %d)".formatted(name, lowestLevel, highestLevel);
  }
}
