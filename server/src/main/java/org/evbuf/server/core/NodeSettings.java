package org.evbuf.server.core;

import java.util.List;
import org.evbuf.server.store.StoreSizes;

/**
 * What a node is told at start.
 *
 * @param address where others reach it, as {@code host:port}
 * @param zone no two replicas of a group share one
 * @param seeds addresses of nodes to ask for the cluster; its own may be among them
 * @param indexBytes the heap that its index may take
 */
public record NodeSettings(
    String address, String zone, List<String> seeds, long indexBytes, StoreSizes sizes) {}
