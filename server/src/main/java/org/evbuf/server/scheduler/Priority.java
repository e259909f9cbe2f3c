package org.evbuf.server.scheduler;

/** What a link brings, the most urgent first. A link has the priority of what it brought last. */
public enum Priority {
  /** Heartbeats, votes and acknowledgements. */
  PEER_CONTROL,

  /**
   * Of those who claim to be nodes. A restarted node's groups elect nobody until these are over.
   */
  PEER_HANDSHAKES,

  /** Workers' calls, among them renewals and verdicts, and the first steps of handshakes. */
  CLIENT_CONTROL,

  /** Other owners' entries, whose puts are under way already. */
  ENTRIES,

  /** The calls of clients that put. */
  PUTS,
  READOUT_HANDSHAKES,

  WORKER_HANDSHAKES
}
