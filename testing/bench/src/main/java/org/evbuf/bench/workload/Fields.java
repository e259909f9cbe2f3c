package org.evbuf.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * One JSON object of a workload. It checks each value's type and range, and knows what was read.
 */
final class Fields {
  private static final BigInteger MAX_UNSIGNED =
      BigInteger.ONE.shiftLeft(64).subtract(BigInteger.ONE);

  private final JsonNode object;
  private final String path;
  private final Set<String> known = new LinkedHashSet<>();
  private final List<Fields> children = new ArrayList<>();
  private final List<String> absent = new ArrayList<>();

  Fields(JsonNode object, String path) {
    if (!object.isObject()) {
      throw new BenchException((path.isEmpty() ? "a workload" : path) + " must be a JSON object");
    }
    this.object = object;
    this.path = path;
  }

  /** Absence is reported by {@link #finish}, since a misspelling is the better thing to name. */
  void require(String... names) {
    Arrays.stream(names).filter(name -> !has(name)).forEach(absent::add);
  }

  boolean has(String name) {
    return object.has(name);
  }

  String text(String name, String fallback) {
    JsonNode value = get(name);
    check(value.isMissingNode() || value.isTextual(), name, "must be text");
    return value.isMissingNode() ? fallback : value.asText();
  }

  boolean flag(String name) {
    JsonNode value = get(name);
    check(value.isMissingNode() || value.isBoolean(), name, "must be true or false");
    return value.asBoolean();
  }

  <E extends Enum<E>> E choice(String name, E fallback) {
    List<E> all = List.of(fallback.getDeclaringClass().getEnumConstants());
    List<String> words = all.stream().map(e -> e.name().toLowerCase(Locale.ROOT)).toList();
    int chosen = words.indexOf(text(name, words.get(all.indexOf(fallback))));
    check(chosen >= 0, name, "must be one of " + String.join(", ", words));
    return all.get(chosen);
  }

  double number(String name, double fallback, double min, double max) {
    JsonNode value = get(name);
    if (value.isMissingNode()) {
      return fallback;
    }
    check(
        value.isNumber() && value.asDouble() >= min && value.asDouble() <= max,
        name,
        "must be a number from " + plain(min) + " to " + plain(max));
    return value.asDouble();
  }

  double fraction(String name, double fallback) {
    return number(name, fallback, 0, 1);
  }

  int integer(String name, int fallback, int min, int max) {
    return (int) whole(name, fallback, min, max);
  }

  long whole(String name, long fallback, long min, long max) {
    return whole(name, fallback, min, BigInteger.valueOf(max));
  }

  private long whole(String name, long fallback, long min, BigInteger max) {
    JsonNode value = get(name);
    if (value.isMissingNode()) {
      return fallback;
    }
    BigDecimal exact = value.decimalValue();
    check(
        value.isNumber()
            && exact.stripTrailingZeros().scale() <= 0
            && exact.compareTo(BigDecimal.valueOf(min)) >= 0
            && exact.compareTo(new BigDecimal(max)) <= 0,
        name,
        "must be a whole number from " + min + " to " + max);
    return exact.longValue();
  }

  /** A list of different whole numbers, which is empty only if it is left out. */
  List<Integer> integers(String name, int min, int max) {
    JsonNode value = get(name);
    List<Integer> numbers =
        IntStream.range(0, value.size())
            .mapToObj(value::path)
            .filter(each -> each.isInt() && each.asInt() >= min && each.asInt() <= max)
            .map(JsonNode::asInt)
            .distinct()
            .toList();
    check(
        value.isMissingNode() || (!numbers.isEmpty() && numbers.size() == value.size()),
        name,
        "must be a list of different whole numbers from " + min + " to " + max);
    return numbers;
  }

  long unsigned(String name, long fallback, long min) {
    return whole(name, fallback, min, MAX_UNSIGNED);
  }

  Fields object(String name) {
    JsonNode value = get(name);
    return child(value.isMissingNode() ? JsonNodeFactory.instance.objectNode() : value, name);
  }

  List<Fields> objects(String name) {
    JsonNode value = get(name);
    check(value.isMissingNode() || value.isArray(), name, "must be a list");
    return IntStream.range(0, value.size())
        .mapToObj(i -> child(value.get(i), name + "[" + i + "]"))
        .toList();
  }

  void check(boolean holds, String name, String rule) {
    if (!holds) {
      throw new BenchException(
          pathOf(name) + " " + rule + (has(name) ? ", not " + object.get(name) : ""));
    }
  }

  /** Refuses fields that nothing has read and required ones that are absent, here and below. */
  void finish() {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!known.contains(field.getKey())) {
        throw new BenchException(
            "unknown field "
                + pathOf(field.getKey())
                + "; the fields there are "
                + String.join(", ", known));
      }
    }
    children.forEach(Fields::finish);
    if (!absent.isEmpty()) {
      throw new BenchException(pathOf(absent.get(0)) + " is required");
    }
  }

  private JsonNode get(String name) {
    known.add(name);
    return object.path(name);
  }

  private Fields child(JsonNode value, String name) {
    Fields child = new Fields(value, pathOf(name));
    children.add(child);
    return child;
  }

  private String pathOf(String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  private static String plain(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
