package org.evbuf.protocol;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.evbuf.protocol.wire.AtMost;

/**
 * The stages that a run's events go through, and when each may be claimed. The filters' stages are
 * numbered from 0, and the archivers' comes last.
 *
 * @param names the filters' stages in their order. A run that names none has one, {@value #FILTER}
 * @param held a bit for each stage that gives out no claims
 * @param claimAfterMs how long an event that has been built waits before a filter can claim it
 */
public record Stages(
    @AtMost(value = Stages.MOST_FILTERS, each = Limits.MAX_TEXT_BYTES) List<String> names,
    int held,
    int claimAfterMs) {
  public static final int MOST_FILTERS = 8;

  /** The number of the archivers' stage, however many come before it. */
  public static final int ARCHIVE = MOST_FILTERS;

  /** The number of a stage that the run doesn't have. */
  public static final int NONE = -1;

  private static final String FILTER = "filter";
  private static final String ARCHIVE_NAME = "archive";
  private static final int MOST_CLAIM_AFTER_MS = 3_600_000;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,31}");

  public static final Stages DEFAULT = new Stages(List.of(), 0, 0);

  public Stages {
    names = List.copyOf(names);
    names.forEach(Stages::checkName);
    if (names.size() > MOST_FILTERS || Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException(
          "a run has up to " + MOST_FILTERS + " stages, each with a name of its own");
    } else if (claimAfterMs < 0 || claimAfterMs > MOST_CLAIM_AFTER_MS) {
      throw new IllegalArgumentException(
          "claim-after time in ms must be 0 to " + MOST_CLAIM_AFTER_MS + ", not " + claimAfterMs);
    }
  }

  /** Why no filters' stage can have this name. Empty if one can. */
  static String problemOfName(String name) {
    return NAME.matcher(name).matches() && !name.equals(ARCHIVE_NAME)
        ? ""
        : "a filter stage's name has 1 to 32 letters, digits, - and _, starts with a letter or digit, and is not '"
            + ARCHIVE_NAME
            + "'";
  }

  static void checkName(String name) {
    if (!problemOfName(name).isEmpty()) {
      throw new IllegalArgumentException(problemOfName(name));
    }
  }

  /** How many stages come before the archivers'. */
  public int filters() {
    return Math.max(1, names.size());
  }

  public String nameOf(int stage) {
    return stage == ARCHIVE ? ARCHIVE_NAME : stage < names.size() ? names.get(stage) : FILTER;
  }

  public int numberOf(String name) {
    if (name.equals(ARCHIVE_NAME)) {
      return ARCHIVE;
    }
    return name.equals(nameOf(0)) ? 0 : names.indexOf(name);
  }

  /** The later filters' stage that a pass leads to: the one it names, or else the next. */
  public int after(int stage, String name) {
    int target = name.isEmpty() ? stage + 1 : numberOf(name);
    return stage < target && target < filters() ? target : NONE;
  }

  public boolean holds(int stage) {
    return (held & (1 << stage)) != 0;
  }

  public boolean holdsOnlyItsOwn() {
    return (held & ~(1 << ARCHIVE)) >>> filters() == 0;
  }

  public List<String> heldNames() {
    return IntStream.rangeClosed(0, ARCHIVE).filter(this::holds).mapToObj(this::nameOf).toList();
  }

  /**
   * Holds or resumes a stage. Without a name, a hold is of every stage but the archivers', who make
   * room, and a resumption is of all.
   *
   * @throws IllegalArgumentException if the run has no such stage
   */
  Stages withHold(String name, boolean hold) {
    if (!name.isEmpty() && numberOf(name) == NONE) {
      throw new IllegalArgumentException(
          "the run has no stage '%s', only %s and %s"
              .formatted(name, names.isEmpty() ? FILTER : String.join(", ", names), ARCHIVE_NAME));
    }
    int stages = !name.isEmpty() ? 1 << numberOf(name) : hold ? (1 << filters()) - 1 : held;
    return new Stages(names, hold ? held | stages : held & ~stages, claimAfterMs);
  }
}
