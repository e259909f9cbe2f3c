package org.evbuf.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.evbuf.protocol.wire.AtMost;

/**
 * What a run says of itself, for people and for its files. It never changes, and only the map has
 * it. Its two parts are stored apart, as many runs have the same names and other labels.
 */
public record Description(Names subdetectorNames, Labels runLabels) {
  public static final Description NONE = new Description(new Names(""), new Labels(""));

  public static final int MAX_NAME_BYTES = 128;
  public static final int MAX_ALL_NAMES_BYTES = 32 << 10;
  public static final int MAX_LABELS = 32;
  public static final int MAX_ALL_LABELS_BYTES = 4 << 10;

  private static final Pattern KEY = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._/-]{0,63}");

  /** What could forge or reorder a line of the status. */
  private static final Pattern CONTROL =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]");

  /** What is left of bytes that were decoded wrongly. */
  private static final Pattern GARBLED = Pattern.compile("[\\uFFFD\\p{Cs}]");

  /** One name on each line, from subdetector 0 on. */
  public record Names(@AtMost(MAX_ALL_NAMES_BYTES) String lines) {
    public Names {
      checkSize("the subdetectors' names in all", lines, MAX_ALL_NAMES_BYTES);
      check(linesOf(lines));
      // The map packs equal ones once, and its records must not hold a copy each.
      lines = lines.intern();
    }

    private static void check(List<String> names) {
      Map<String, Integer> numbers = new HashMap<>();
      for (String name : names) {
        int number = numbers.size();
        checkText("the name of subdetector " + number, name, MAX_NAME_BYTES);
        Integer other = numbers.put(name, number);
        if (name.isBlank()) {
          throw new IllegalArgumentException("subdetector " + number + " has no name");
        } else if (other != null) {
          throw new IllegalArgumentException(
              "subdetectors %d and %d are both named '%s'".formatted(other, number, name));
        }
      }
    }
  }

  /** {@code key=value} on each line, in the order of the keys. */
  public record Labels(@AtMost(MAX_ALL_LABELS_BYTES) String lines) {
    public Labels {
      checkSize("the labels in all", lines, MAX_ALL_LABELS_BYTES);
      lines = joined(parse(linesOf(lines))).intern();
    }

    private static SortedMap<String, String> parse(List<String> pairs) {
      SortedMap<String, String> labels = new TreeMap<>();
      for (String pair : pairs) {
        checkText("a label", pair, MAX_ALL_LABELS_BYTES);
        String[] parts = pair.split("=", 2);
        String key = parts[0].strip();
        if (parts.length < 2) {
          throw new IllegalArgumentException("a label is KEY=VALUE, not '" + pair + "'");
        } else if (labels.put(checkedKey(key), parts[1]) != null) {
          throw new IllegalArgumentException("the label " + key + " is given twice");
        } else if (labels.size() > MAX_LABELS) {
          throw new IllegalArgumentException("a run has at most " + MAX_LABELS + " labels");
        }
      }
      return labels;
    }

    private static String checkedKey(String key) {
      if (!KEY.matcher(key).matches()) {
        throw new IllegalArgumentException(
            "a label's key has 1 to 64 ASCII letters, digits and ._/-, and begins with a letter or digit: '%s' doesn't"
                .formatted(key));
      }
      return key;
    }

    private static String joined(SortedMap<String, String> labels) {
      return labels.entrySet().stream()
          .map(label -> label.getKey() + "=" + label.getValue())
          .collect(joining("\n"));
    }
  }

  /** That of the run with this identity, or none if the map has no such run. */
  public static Description in(ClusterMap map, long run, long identity) {
    return map.run(run)
        .filter(record -> record.provenance().identity() == identity)
        .map(RunRecord::description)
        .orElse(NONE);
  }

  /** With a name for each subdetector, from 0 on. */
  public Description withNames(List<String> names) {
    Names.check(names);
    return new Description(new Names(String.join("\n", names)), runLabels);
  }

  /** With one more label. */
  public Description withLabel(String key, String value) {
    return withLabel(Labels.checkedKey(key) + "=" + value);
  }

  /** The same, from {@code key=value}. */
  public Description withLabel(String pair) {
    var unused = Labels.parse(List.of(pair));
    String lines = runLabels.lines.isEmpty() ? pair : runLabels.lines + "\n" + pair;
    return new Description(subdetectorNames, new Labels(lines));
  }

  /** One for each subdetector, or none. */
  public List<String> names() {
    return linesOf(subdetectorNames.lines);
  }

  public SortedMap<String, String> labels() {
    return Labels.parse(linesOf(runLabels.lines));
  }

  private static List<String> linesOf(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split("\n", -1));
  }

  private static void checkText(String what, String text, int maxBytes) {
    checkSize(what, text, maxBytes);
    if (CONTROL.matcher(text).find()) {
      throw new IllegalArgumentException(what + " has a line break or another control character");
    } else if (GARBLED.matcher(text).find()) {
      throw new IllegalArgumentException(what + " is not in UTF-8");
    }
  }

  private static void checkSize(String what, String text, int maxBytes) {
    int bytes = text.getBytes(UTF_8).length;
    if (bytes > maxBytes) {
      throw new IllegalArgumentException(
          "%s may take %d bytes, not %d".formatted(what, maxBytes, bytes));
    }
  }
}
