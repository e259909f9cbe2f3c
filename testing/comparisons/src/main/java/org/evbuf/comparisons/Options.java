package org.evbuf.comparisons;

import java.util.LinkedHashMap;
import java.util.Map;

/** Command-line options, all of the form {@code --name value}. The scripts check the names. */
final class Options {
  private final Map<String, String> values = new LinkedHashMap<>();

  Options(String[] args) {
    for (int i = 0; i < args.length; i += 2) {
      values.put(args[i].substring("--".length()), args[i + 1]);
    }
  }

  String text(String name, String fallback) {
    return values.getOrDefault(name, fallback);
  }

  int number(String name, int fallback) {
    return Integer.parseInt(text(name, Integer.toString(fallback)));
  }

  boolean isOn(String name) {
    return text(name, "off").equals("on");
  }

  /** The options that start with the prefix, without it: settings for a client library. */
  Map<String, Object> prefixed(String prefix) {
    Map<String, Object> found = new LinkedHashMap<>();
    values.forEach(
        (name, value) -> {
          if (name.startsWith(prefix)) {
            found.put(name.substring(prefix.length()), value);
          }
        });
    return found;
  }
}
