package org.evbuf.cli;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evbuf.protocol.Limits;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** How numbers, durations and sizes are spelled on the command line. */
final class Values {
  private static final Pattern WHOLE = Pattern.compile("[0-9]+");
  private static final Pattern DURATION = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)(ms|s|m|h)");
  private static final Pattern SIZE =
      Pattern.compile("([0-9]+(?:\\.[0-9]+)?)([BKMGT])(?:(?<!B)i?B)?", Pattern.CASE_INSENSITIVE);
  private static final Map<String, Long> UNIT_MS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L);
  private static final String SIZE_UNITS = "BKMGT";

  private Values() {}

  static final class Run implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return whole(text, "a run number", 0, Limits.MAX_RUN);
    }
  }

  static final class Event implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return whole(text, "an event number", 0, -1L);
    }
  }

  static final class Subdetector implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return (int) whole(text, "a subdetector", 0, Limits.MAX_SUBDETECTORS - 1);
    }
  }

  static final class Token implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return whole(text, "a token", 1, Long.MAX_VALUE);
    }
  }

  static final class Port implements ITypeConverter<Integer> {
    static final int MAX = 65_535;

    @Override
    public Integer convert(String text) {
      return (int) whole(text, "a port", 1, MAX);
    }
  }

  /** Its milliseconds fit an {@code int}, as they must on the wire. */
  static final class Time implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (text.equals("0")) {
        return Duration.ZERO;
      }
      Matcher parts = match(DURATION, text, "a duration, such as 500ms, 30s, 5m or 1h");
      long unitMs = UNIT_MS.getOrDefault(parts.group(2), 0L);
      return Duration.ofMillis(scale(text, parts.group(1), unitMs, Integer.MAX_VALUE, "596h"));
    }
  }

  /** Bytes. The units are powers of 1,024. */
  static final class Size implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      Matcher parts = match(SIZE, text, "a size, such as 512M or 35G");
      int power = SIZE_UNITS.indexOf(parts.group(2).toUpperCase(Locale.ROOT));
      return scale(text, parts.group(1), 1L << (10 * power), 1L << 50, "1024T");
    }
  }

  /** Bytes as {@link Size} reads them, to one decimal. */
  static String size(long bytes) {
    int power = Math.min((63 - Long.numberOfLeadingZeros(bytes | 1)) / 10, SIZE_UNITS.length() - 1);
    BigDecimal units =
        BigDecimal.valueOf(bytes)
            .divide(BigDecimal.valueOf(1L << (10 * power)), 1, RoundingMode.HALF_UP);
    return units.stripTrailingZeros().toPlainString() + SIZE_UNITS.charAt(power);
  }

  /** A node's or cluster's identity. */
  static String id(long id) {
    return "%016x".formatted(id);
  }

  static String count(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  /** A constant as it is printed in text: {@code RUN_CLOSED} is {@code run-closed}. */
  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** The number that an unsigned {@code long} stands for, for printing. */
  static BigInteger unsigned(long value) {
    return new BigInteger(Long.toUnsignedString(value));
  }

  private static long whole(String text, String what, long min, long unsignedMax) {
    if (WHOLE.matcher(text).matches()) {
      BigInteger value = new BigInteger(text);
      if (value.compareTo(unsigned(min)) >= 0 && value.compareTo(unsigned(unsignedMax)) <= 0) {
        return value.longValue();
      }
    }
    throw new TypeConversionException(
        "'%s' is not %s from %d to %s".formatted(text, what, min, unsigned(unsignedMax)));
  }

  private static Matcher match(Pattern pattern, String text, String what) {
    Matcher parts = pattern.matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException("'" + text + "' is not " + what);
    }
    return parts;
  }

  private static long scale(String text, String number, long unit, long max, String maxText) {
    BigDecimal value = new BigDecimal(number).multiply(BigDecimal.valueOf(unit));
    if (value.compareTo(BigDecimal.valueOf(max)) > 0) {
      throw new TypeConversionException("'" + text + "' is over the limit of " + maxText);
    }
    return value.setScale(0, RoundingMode.CEILING).longValueExact();
  }
}
