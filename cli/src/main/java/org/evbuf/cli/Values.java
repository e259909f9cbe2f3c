package org.evbuf.cli;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Spelling;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.TypeConversionException;

/** How numbers, durations and sizes are spelled on the command line. */
final class Values {
  private static final String NUMBER = "([0-9]+(?:\\.[0-9]+)?|\\.[0-9]+)";
  private static final String TIME_UNIT =
      "(ms|msecs?|milliseconds?|s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?)";
  private static final String SIZE_UNIT = "(?i:([KMGT])(?:i?B)?|B|bytes?)";
  private static final Pattern DURATION = Pattern.compile(NUMBER + "\\s*" + TIME_UNIT);

  /** Only a whole number may go without a unit: a bare 1.5 is surely a typing mistake. */
  private static final Pattern SIZE =
      Pattern.compile("(?![0-9.]*\\.[0-9]*$)" + NUMBER + "\\s*" + SIZE_UNIT + "?");

  private static final String SIZE_UNITS = "BKMGT";

  /**
   * Between the items of an option's list. It follows an item, or a list of nothing would mean all.
   */
  static final String SEPARATOR = "(?<=[^\\s,])(?:\\s*,\\s*|\\s+)";

  private Values() {}

  /**
   * Joins what the shell split for want of quotes: an option's number and its unit, as in {@code
   * --capacity 35 G}, and a list with spaces after its commas.
   */
  static String[] rejoin(CommandLine evbuf, String... args) {
    CommandLine command = evbuf;
    List<String> joined = new ArrayList<>();
    for (String arg : args) {
      int last = joined.size() - 1;
      OptionSpec option =
          last > 0 ? command.getCommandSpec().optionsMap().get(joined.get(last - 1)) : null;
      if (option != null && continues(option, joined.get(last), arg)) {
        joined.set(last, joined.get(last) + " " + arg);
      } else {
        joined.add(arg);
        command = command.getSubcommands().getOrDefault(arg, command);
      }
    }
    return joined.toArray(String[]::new);
  }

  private static boolean continues(OptionSpec option, String value, String next) {
    if (option.arity().max() == 0 || next.startsWith("-")) {
      return false;
    }
    // Times and sizes have converters, which plain counts and rates lack.
    return value.endsWith(",")
        || (option.converters().length > 0
            && value.matches(NUMBER)
            && next.matches(TIME_UNIT + "|" + SIZE_UNIT));
  }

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

  /** One argument that lists numbers and ranges, such as {@code 0-3,7}. */
  record Numbers(List<Integer> each) {
    static List<Integer> union(List<Numbers> lists) {
      return lists.stream().flatMap(list -> list.each.stream()).distinct().toList();
    }
  }

  static final class Subdetectors implements ITypeConverter<Numbers> {
    @Override
    public Numbers convert(String text) {
      return numbers(text, new Subdetector()::convert);
    }
  }

  static final class Groups implements ITypeConverter<Numbers> {
    @Override
    public Numbers convert(String text) {
      return numbers(text, each -> (int) whole(each, "a group", 0, Limits.MAX_GROUPS - 1));
    }
  }

  /** Any other whole number. Its command checks the exact limits. */
  static final class Count implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return (int) whole(text, "a number", 0, Integer.MAX_VALUE);
    }
  }

  /** How far apart event numbers are. Its command checks the exact limits. */
  static final class Distance implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return whole(text, "a number", 0, Long.MAX_VALUE);
    }
  }

  /** With or without its sign. */
  static final class Percent implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return (int) whole(text.replaceFirst("\\s*%\\s*$", ""), "a whole percentage", 0, 100);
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
      if (text.strip().equals("0")) {
        return Duration.ZERO;
      }
      Matcher parts = match(DURATION, text, "a duration, such as 500ms, 30s, 5m or 1h");
      long unitMs = millisecondsIn(parts.group(2));
      return Duration.ofMillis(scale(text, parts.group(1), unitMs, Integer.MAX_VALUE, "596h"));
    }
  }

  /** Bytes. The units are powers of 1,024. */
  static final class Size implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      Matcher parts = match(SIZE, text, "a size, such as 512M or 35G");
      String unit = Objects.requireNonNullElse(parts.group(2), "B");
      int power = SIZE_UNITS.indexOf(unit.toUpperCase(Locale.ROOT));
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
    String problem =
        "'%s' is not %s from %d to %s".formatted(text, what, min, unsigned(unsignedMax));
    long value;
    try {
      value = Spelling.unsigned(text);
    } catch (NumberFormatException e) {
      throw new TypeConversionException(problem);
    }
    if (Long.compareUnsigned(value, min) < 0 || Long.compareUnsigned(value, unsignedMax) > 0) {
      throw new TypeConversionException(problem);
    }
    return value;
  }

  private static Numbers numbers(String text, ToIntFunction<String> number) {
    try {
      return new Numbers(Arrays.stream(Spelling.numbers(text, number)).boxed().toList());
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static long millisecondsIn(String unit) {
    if (unit.startsWith("ms") || unit.startsWith("milli")) {
      return 1;
    }
    return unit.startsWith("s") ? 1_000 : unit.startsWith("m") ? 60_000 : 3_600_000;
  }

  private static Matcher match(Pattern pattern, String text, String what) {
    Matcher parts = pattern.matcher(text.strip());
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
