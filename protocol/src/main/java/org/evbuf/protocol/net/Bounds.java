package org.evbuf.protocol.net;

/**
 * What a transport allows those at the other end. Links between nodes count toward no bound on
 * links once they are open. Its memory is a {@link MemoryBudget}.
 *
 * @param handshakeMs for looking up, connecting and the handshake together
 * @param strangers accepted connections that haven't finished their handshake
 * @param clients open links from clients
 * @param sweepMs how often unfinished frames are looked at
 * @param pauseBytes a client with this much of its replies unread is not read from
 */
record Bounds(int handshakeMs, Count strangers, Count clients, int sweepMs, int pauseBytes) {

  static final Bounds STANDARD =
      new Bounds(5_000, new Count(4096, 1024), new Count(16_384, 8192), 1_000, 8 << 20);

  /** A number of connections in all, and from one IP address. */
  record Count(int total, int perAddress) {}
}
