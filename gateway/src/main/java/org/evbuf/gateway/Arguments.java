package org.evbuf.gateway;

import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.Spelling;
import org.evbuf.protocol.TriggerType;
import org.jspecify.annotations.Nullable;

/** Reads a command's words in order. A wrong one is thrown as {@code INVALID}, by its name. */
final class Arguments {
  static final int MAX_KEYWORD_BYTES = 64;

  /** More than a list of all subdetectors takes. Working on a longer word would hold others up. */
  private static final int MAX_TEXT_BYTES = 32 << 10;

  private static final int QUOTED_CHARS = 40;
  private static final int PLAIN_DIGITS = 18;

  private final List<byte[]> words;
  private final Map<Integer, Command.Digest> digests;
  private List<String> types = List.of();
  private String usage;
  private int next = 1;

  Arguments(Command command, String usage) {
    this.words = command.words();
    this.digests = command.digests();
    this.usage = usage;
  }

  /** The words that are left are those of a command within this one. */
  Arguments restFor(Verb inner) {
    usage = inner.usage();
    return this;
  }

  int remaining() {
    return words.size() - next;
  }

  byte[] bytes(String name) {
    if (remaining() == 0) {
      throw invalid(name + " is missing");
    }
    return words.get(next++);
  }

  /**
   * The length and hash of the word last read, if it is a value that was dropped for lack of
   * memory.
   */
  Command.@Nullable Digest digestOfLast() {
    return digests.isEmpty() ? null : digests.get(next - 1);
  }

  String text(String name) {
    return textOf(bytes(name), name, MAX_TEXT_BYTES);
  }

  private String textOf(byte[] word, String name, int maxBytes) {
    if (word.length > maxBytes) {
      throw invalid(name + " has at most " + maxBytes + " bytes, not " + word.length);
    }
    return new String(word, StandardCharsets.UTF_8);
  }

  String keyword() {
    return textOf(bytes("a keyword"), "a keyword", MAX_KEYWORD_BYTES).toUpperCase(Locale.ROOT);
  }

  long run() {
    return number("run", 0, Limits.MAX_RUN);
  }

  long event(String name) {
    return number(name, 0, -1L);
  }

  /** A put's event, whose trigger type may follow its number, as in {@code 1001:calib}. */
  record TypedEvent(long number, String type) {}

  TypedEvent typedEvent() {
    byte[] word = bytes("event");
    int colon = 0;
    while (colon < word.length && word[colon] != ':') {
      colon++;
    }
    if (colon == word.length) {
      return new TypedEvent(numberIn(word, "event", 0, -1L), "");
    }
    byte[] type = Arrays.copyOfRange(word, colon + 1, word.length);
    return new TypedEvent(
        numberIn(Arrays.copyOf(word, colon), "event", 0, -1L),
        textOf(type, "a type's name", MAX_KEYWORD_BYTES));
  }

  /** A list such as {@code calib,cosmic}, with the types that the command has named before. */
  List<String> types() {
    List<String> named = new ArrayList<>(types);
    named.addAll(Spelling.items(text("the types")));
    types = TriggerType.choice(named);
    return types;
  }

  int subdetector() {
    return (int) number("subdetector", 0, Limits.MAX_SUBDETECTORS - 1);
  }

  long token() {
    return number("token", 1, Long.MAX_VALUE);
  }

  /** A setting whose exact limits the client checks. */
  int count(String name) {
    return (int) number(name, 0, Integer.MAX_VALUE);
  }

  /** The limits are unsigned. */
  long number(String name, long min, long max) {
    return numberIn(bytes(name), name, min, max);
  }

  private long numberIn(byte[] word, String name, long min, long max) {
    long value = plainNumber(word);
    return value >= 0
            && Long.compareUnsigned(value, min) >= 0
            && Long.compareUnsigned(value, max) <= 0
        ? value
        : parse(textOf(word, name, MAX_TEXT_BYTES), name, min, max);
  }

  /** Spares the keys of a batch their strings. Returns -1 for all but a few decimal digits. */
  private static long plainNumber(byte[] word) {
    long value = word.length == 0 || word.length > PLAIN_DIGITS ? -1 : 0;
    for (int i = 0; i < word.length && value >= 0; i++) {
      value = word[i] >= '0' && word[i] <= '9' ? 10 * value + word[i] - '0' : -1;
    }
    return value;
  }

  /** {@code ALL}, {@code NONE}, or a list of subdetectors such as {@code 0-3,7}. */
  Selection selection() {
    String word = text("the list of subdetectors");
    if (word.equalsIgnoreCase("ALL")) {
      return Selection.ALL;
    } else if (word.equalsIgnoreCase("NONE")) {
      return Selection.NONE;
    }
    return Selection.of(
        Spelling.numbers(
            word, each -> (int) parse(each, "subdetector", 0, Limits.MAX_SUBDETECTORS - 1)));
  }

  /** The heap that two words will take, if they are {@code WITH} and a valid selection. */
  static int bytesOfSelection(List<byte[]> pair) {
    if (!new AsciiString(pair.get(0), false).contentEqualsIgnoreCase("WITH")) {
      return 0;
    }
    try {
      Arguments list = new Arguments(new Command(null, pair, Map.of(), 0, null), "");
      return Integer.BYTES * list.selection().subdetectors().length;
    } catch (EvbufException | IllegalArgumentException refusedOnceItStarts) {
      return 0;
    }
  }

  void end() {
    if (remaining() > 0) {
      throw invalid("too many arguments");
    }
  }

  EvbufException unknownKeyword(String keyword) {
    return invalid("unknown keyword " + quote(keyword));
  }

  EvbufException invalid(String problem) {
    return new EvbufException(Answer.INVALID, problem + ". Usage: " + usage);
  }

  /** A short and printable form of what the user sent. */
  static String quote(String word) {
    String start = word.length() > QUOTED_CHARS ? word.substring(0, QUOTED_CHARS) + "..." : word;
    return "'" + start.replaceAll("[^ -~]", "?") + "'";
  }

  private long parse(String word, String name, long min, long max) {
    long value;
    try {
      value = Spelling.unsigned(word);
    } catch (NumberFormatException e) {
      throw outOfRange(word, name, min, max);
    }
    if (Long.compareUnsigned(value, min) < 0 || Long.compareUnsigned(value, max) > 0) {
      throw outOfRange(word, name, min, max);
    }
    return value;
  }

  private EvbufException outOfRange(String word, String name, long min, long max) {
    return invalid(
        name + " must be " + min + " to " + Long.toUnsignedString(max) + ", not " + quote(word));
  }
}
