package org.evbuf.client;

import java.util.List;

/**
 * A complete event that was read without a claim.
 *
 * @param truncated whether further fragments follow, which a scan can read. A call's events share
 *     16 MiB equally, and none gets over 4 MiB
 * @param type its trigger type, or empty in a run without types
 */
public record Sample(long event, List<Fragment> fragments, boolean truncated, String type) {}
