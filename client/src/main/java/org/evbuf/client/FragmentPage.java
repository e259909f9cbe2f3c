package org.evbuf.client;

import java.util.List;

/**
 * Up to 4 MiB of fragments, in key order.
 *
 * @param more whether others follow them
 */
public record FragmentPage(List<Fragment> fragments, boolean more) {
  /** Where an event's next page starts, if there is {@link #more}. */
  public int nextSubdetector() {
    return fragments.get(fragments.size() - 1).subdetector() + 1;
  }
}
