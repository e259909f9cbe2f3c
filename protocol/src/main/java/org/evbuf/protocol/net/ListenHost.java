package org.evbuf.protocol.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a host name means to a listener. Many systems map the machine's own name to loopback in
 * /etc/hosts, Debian to 127.0.1.1, while other machines reach it under that name over the network.
 *
 * @param standIn whether {@code address} is only such a stand-in for the machine's real ones
 */
public record ListenHost(InetAddress address, boolean standIn) {
  private static final Logger LOG = LoggerFactory.getLogger(ListenHost.class);
  private static final String DEBIAN_STAND_IN = "127.0.1.1";

  /**
   * Looks the name up, which may block.
   *
   * @throws UnknownHostException if it doesn't resolve, which at boot may soon change
   */
  public static ListenHost lookUp(String name) throws IOException {
    InetAddress[] addresses;
    try {
      addresses = InetAddress.getAllByName(name);
    } catch (UnknownHostException e) {
      throw new UnknownHostException(
          "the host name '" + name + "' doesn't resolve: check DNS and /etc/hosts");
    }
    return of(name, machineName(), addresses);
  }

  static ListenHost of(String name, String machineName, InetAddress... addresses) {
    InetAddress address =
        Arrays.stream(addresses)
            .filter(each -> !each.isLoopbackAddress())
            .findFirst()
            .orElse(addresses[0]);
    String label = firstLabel(name);
    boolean namesTheMachine =
        !name.equals(address.getHostAddress())
            && !label.equals("localhost")
            && (label.equals(firstLabel(machineName))
                || address.getHostAddress().equals(DEBIAN_STAND_IN));
    return new ListenHost(address, address.isLoopbackAddress() && namesTheMachine);
  }

  /** From the kernel, because Java's own call fails where DNS doesn't know the name. */
  public static String machineName() throws IOException {
    return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).get(0);
  }

  /** Whether it names this machine to itself alone. */
  public boolean loopback() {
    return address.isLoopbackAddress() && !standIn;
  }

  /**
   * A name that maps to loopback only on this machine is served on every interface, if there are
   * credentials to protect it.
   */
  public InetSocketAddress toBind(int port, Credentials credentials) {
    if (standIn && credentials.secured()) {
      return new InetSocketAddress(port);
    } else if (standIn) {
      LOG.warn(
          "Only this machine can reach {}:{}, as the name maps to {} here."
              + " With credentials it would listen on every interface",
          address.getHostName(),
          port,
          address.getHostAddress());
    }
    return new InetSocketAddress(address, port);
  }

  private static String firstLabel(String name) {
    return name.split("\\.", 2)[0].toLowerCase(Locale.ROOT);
  }
}
