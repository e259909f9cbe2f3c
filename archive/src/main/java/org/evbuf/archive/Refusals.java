package org.evbuf.archive;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells storage that refuses some streams from storage that is down, which an exit code doesn't.
 * Any thread may call it.
 */
final class Refusals {
  /** The folders that have begun to fail since the last success. */
  private final Set<Path> recent = new HashSet<>();

  /** Those that were failing when another succeeded. */
  private final Set<Path> alone = new HashSet<>();

  synchronized void onShipped(Path folder) {
    alone.addAll(recent);
    alone.remove(folder);
    recent.clear();
  }

  /** Returns whether other folders may still work. */
  synchronized boolean onRefused(Path folder) {
    boolean failsAgain = !alone.contains(folder) && !recent.add(folder);
    return !failsAgain && recent.size() <= 1;
  }
}
