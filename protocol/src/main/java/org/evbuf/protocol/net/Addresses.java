package org.evbuf.protocol.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Addresses written as {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
  private static final Pattern FORM =
      Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]{1,253})):([0-9]{1,5})");

  private Addresses() {}

  /** Checks the form alone, and looks nothing up. Throws {@link IllegalArgumentException}. */
  public static InetSocketAddress parse(String address) {
    Matcher parts = FORM.matcher(address);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65_535) {
      throw new IllegalArgumentException(
          "'" + address + "' is not HOST:PORT with a port up to 65535");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
  }

  /** The host as it is written, so with an IPv6 one's brackets. */
  public static String hostOf(String address) {
    int colon = address.lastIndexOf(':');
    return colon < 0 ? address : address.substring(0, colon);
  }

  /** The address so many ports further on the same host. */
  public static String plusPorts(String address, int ports) {
    return hostOf(address) + ":" + (parse(address).getPort() + ports);
  }

  /** Parses, then looks the host up, which may block. */
  public static InetSocketAddress resolve(String address) throws UnknownHostException {
    return resolveAll(address).get(0);
  }

  static List<InetSocketAddress> resolveAll(String address) throws UnknownHostException {
    InetSocketAddress parsed = parse(address);
    return Arrays.stream(InetAddress.getAllByName(parsed.getHostString()))
        .map(each -> new InetSocketAddress(each, parsed.getPort()))
        .toList();
  }
}
