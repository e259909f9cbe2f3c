package org.evbuf.server.config;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.evbuf.protocol.Boot;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.server.fitness.Processors;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.support.ByteLimits;

/**
 * What a node is told at start.
 *
 * @param address where others reach it, as {@code host:port}
 * @param zone no two replicas of a group share one
 * @param seeds addresses of nodes to ask for the cluster; its own may be among them
 * @param indexBytes the heap that its index may take
 * @param warming whether its process is still compiling its code, and so too slow for an owner
 * @param nextOnServer see {@link org.evbuf.protocol.NodeReport.Kin}
 */
public record NodeSettings(
    String address,
    String zone,
    List<String> seeds,
    long indexBytes,
    StoreSizes sizes,
    ByteLimits limits,
    BooleanSupplier warming,
    Processors processors,
    DumpReceipt dumped,
    String nextOnServer,
    Supplier<Boot> boot,
    Installation installation,
    Credentials credentials) {
  /** For a node that no server has started. */
  public NodeSettings(
      String address,
      String zone,
      List<String> seeds,
      long indexBytes,
      StoreSizes sizes,
      ByteLimits limits,
      BooleanSupplier warming,
      Processors processors,
      DumpReceipt dumped,
      Supplier<Boot> boot) {
    this(
        address,
        zone,
        seeds,
        indexBytes,
        sizes,
        limits,
        warming,
        processors,
        dumped,
        "",
        boot,
        Installation.FIXED,
        Credentials.none(Role.NODE));
  }

  /** For a node that needs no warm-up, and was never dumped. */
  public NodeSettings(
      String address,
      String zone,
      List<String> seeds,
      long indexBytes,
      StoreSizes sizes,
      ByteLimits limits) {
    this(
        address,
        zone,
        seeds,
        indexBytes,
        sizes,
        limits,
        () -> false,
        Processors.UNKNOWN,
        DumpReceipt.NONE,
        () -> Boot.UNKNOWN);
  }
}
