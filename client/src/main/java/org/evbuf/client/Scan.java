package org.evbuf.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A range read, in key order. It returns every fragment that was saved before it began, unless the
 * event is deleted meanwhile. It holds nothing on the nodes, so it needs no closing.
 */
public interface Scan {
  /**
   * The next fragments, or none at the end. Each page has a deadline of its own. A group that can't
   * be reached fails the page and never leaves a gap; calling again resumes at the same key. So it
   * does after the future was cancelled, or timed out by {@code orTimeout}.
   */
  CompletableFuture<List<Fragment>> next();
}
