package org.evbuf.protocol;

/** The names of readouts and workers. They are users' text, and only ever shown. */
public final class ClientName {
  public static final int MAX_CHARS = 100;

  /** In UTF-8. */
  static final int MAX_BYTES = 3 * MAX_CHARS;

  private ClientName() {}

  /**
   * The name as it is kept and shown: on one line, safe in a terminal, and of bounded length. Any
   * text is taken, since a name must never cost a put.
   */
  public static String of(String text) {
    if (text.length() <= MAX_CHARS && text.codePoints().allMatch(ClientName::isPrintable)) {
      return text.strip();
    }
    StringBuilder name = new StringBuilder();
    text.strip()
        .codePoints()
        .limit(MAX_CHARS + 1)
        .forEach(c -> name.append(isPrintable(c) ? Character.toString(c) : "<%X>".formatted(c)));
    if (name.length() > MAX_CHARS) {
      // Long names often differ only at their ends.
      String hash = "~%08x".formatted(text.hashCode());
      int end = MAX_CHARS - hash.length();
      name.setLength(Character.isLowSurrogate(name.charAt(end)) ? end - 1 : end);
      name.append(hash);
    }
    return name.toString();
  }

  /** What to call a worker, whose name may be unknown. */
  public static String orNumber(String name, Object worker) {
    return name.isEmpty() ? worker.toString() : name;
  }

  private static boolean isPrintable(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.SURROGATE,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          false;
      default -> true;
    };
  }
}
