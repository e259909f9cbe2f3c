package org.evbuf.server.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.ListenHost;

/**
 * A node's settings. Start from {@link #of}. Addresses are {@code host:port}.
 *
 * @param capacityBytes the size of its data file, replicas included; {@link #AS_ON_DISK} to reopen
 *     a folder at whatever size it has
 * @param advertise where others reach it; empty for {@code listen}
 * @param zone no two replicas of a group share one; empty for the advertised host, or on loopback
 *     for a zone of its own
 * @param seeds a few nodes of its cluster; its own address may be among them
 * @param nextOnServer see {@link org.evbuf.protocol.NodeReport.Kin}
 */
public record NodeOptions(
    Path dataFolder,
    long capacityBytes,
    String listen,
    String advertise,
    String zone,
    List<String> seeds,
    Credentials credentials,
    String nextOnServer) {

  public static final long AS_ON_DISK = 0;

  private static final String ZONE_PATTERN = "[!-~]{1,255}";

  public NodeOptions {
    seeds = List.copyOf(seeds);
  }

  /** A node with no seeds and no credentials. */
  public static NodeOptions of(Path dataFolder, long capacityBytes, String listen) {
    return new NodeOptions(
        dataFolder, capacityBytes, listen, "", "", List.of(), Credentials.none(Role.NODE), "");
  }

  public NodeOptions withAdvertise(String address) {
    return new NodeOptions(
        dataFolder, capacityBytes, listen, address, zone, seeds, credentials, nextOnServer);
  }

  public NodeOptions withZone(String name) {
    return new NodeOptions(
        dataFolder, capacityBytes, listen, advertise, name, seeds, credentials, nextOnServer);
  }

  public NodeOptions withSeeds(List<String> addresses) {
    return new NodeOptions(
        dataFolder, capacityBytes, listen, advertise, zone, addresses, credentials, nextOnServer);
  }

  public NodeOptions withNextOnServer(String address) {
    return new NodeOptions(
        dataFolder, capacityBytes, listen, advertise, zone, seeds, credentials, address);
  }

  public NodeOptions withCredentials(Credentials own) {
    return new NodeOptions(
        dataFolder, capacityBytes, listen, advertise, zone, seeds, own, nextOnServer);
  }

  /**
   * These options with the defaults filled in. It looks up the node's own host names.
   *
   * @throws IllegalArgumentException naming the setting that is wrong
   * @throws UncheckedIOException if one of those names doesn't resolve, which may soon change
   */
  public NodeOptions checked() {
    if (credentials.role() != Role.NODE) {
      throw new IllegalArgumentException(
          "a node needs the credentials of role NODE, not " + credentials.role());
    }
    credentials.checkMayListenOn(
        new InetSocketAddress(lookUp("listen address", listen).address(), 0));
    String address = advertise.isEmpty() ? listen : advertise;
    ListenHost host = lookUp("advertised address", address);
    if (host.address().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "others can't reach this node at " + address + ": give an address to advertise");
    }
    seeds.forEach(seed -> parse("seed", seed));
    String ownZone =
        host.loopback() || (host.standIn() && !credentials.secured())
            ? address
            : Addresses.parse(address).getHostString();
    String chosenZone = zone.isEmpty() ? ownZone : zone;
    if (!chosenZone.matches(ZONE_PATTERN)) {
      throw new IllegalArgumentException(
          "zone '" + zone + "' must be 1 to 255 ASCII characters without spaces");
    }
    return withAdvertise(address).withZone(chosenZone);
  }

  /** What to bind. It looks the host up, and fails as {@link #checked} does. */
  public InetSocketAddress listenAddress() {
    return lookUp("listen address", listen).toBind(Addresses.parse(listen).getPort(), credentials);
  }

  private static ListenHost lookUp(String setting, String address) {
    parse(setting, address);
    try {
      return ListenHost.lookUp(Addresses.parse(address).getHostString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void parse(String setting, String address) {
    int port;
    try {
      port = Addresses.parse(address).getPort();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(setting + " " + e.getMessage(), e);
    }
    if (port == 0) {
      throw new IllegalArgumentException(setting + " '" + address + "' needs a port other than 0");
    }
  }
}
