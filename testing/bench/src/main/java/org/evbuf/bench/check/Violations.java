package org.evbuf.bench.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.evbuf.bench.workload.RunPlan;

/** What the checker found: every violation counted, and the first few of each kind in words. */
public final class Violations {
  private static final int SENTENCES_PER_KIND = 20;

  /** The five kinds, in the order of testing/benchmark.md. */
  public enum Kind {
    LOST,
    VALUE,
    CLAIM,
    FENCE,
    DRAIN
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> sentences = new ArrayList<>();

  void add(Kind kind, String sentence) {
    if (counts.merge(kind, 1L, Long::sum) <= SENTENCES_PER_KIND) {
      sentences.add(sentence);
    }
  }

  /** The text continues "Run 1 event 7", and is formatted only if it will be shown. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would cost a dependency.
  void add(Kind kind, RunPlan run, int index, String text, Object... values) {
    boolean shown = count(kind) < SENTENCES_PER_KIND;
    add(
        kind,
        !shown
            ? ""
            : "Run "
                + run.run()
                + " event "
                + Long.toUnsignedString(run.trigger().number(index))
                + " "
                + String.format(Locale.ROOT, text, values)
                + ".");
  }

  static double seconds(long timeUs) {
    return timeUs / 1e6;
  }

  public long count(Kind kind) {
    return counts.getOrDefault(kind, 0L);
  }

  public long total() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public List<String> sentences() {
    List<String> all = new ArrayList<>(sentences);
    if (total() > all.size()) {
      all.add("There are " + (total() - all.size()) + " more violations of these kinds.");
    }
    return all;
  }
}
