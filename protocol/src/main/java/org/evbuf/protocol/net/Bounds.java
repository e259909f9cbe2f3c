package org.evbuf.protocol.net;

/**
 * What a transport allows those at the other end. Links between nodes count toward no bound on
 * links or memory once they are open.
 *
 * @param handshakeMs for looking up, connecting and the handshake together
 * @param strangers accepted connections that haven't finished their handshake
 * @param clients open links from clients
 * @param sweepMs how often unfinished frames are looked at
 * @param unfinishedBytes room for clients' unfinished frames; further large ones wait their turn
 * @param pauseBytes a client with this much of its replies unread is not read from
 * @param linkBytes a client that makes us hold more is cut off
 * @param totalBytes when clients together make us hold more, the one that holds most is cut off
 */
record Bounds(
    int handshakeMs,
    Count strangers,
    Count clients,
    int sweepMs,
    int unfinishedBytes,
    int pauseBytes,
    int linkBytes,
    int totalBytes) {

  static final Bounds STANDARD =
      new Bounds(
          5_000,
          new Count(4096, 1024),
          new Count(16_384, 8192),
          1_000,
          48 << 20,
          8 << 20,
          96 << 20,
          160 << 20);

  /** A number of connections in all, and from one IP address. */
  record Count(int total, int perAddress) {}
}
