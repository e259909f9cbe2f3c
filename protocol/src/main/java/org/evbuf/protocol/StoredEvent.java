package org.evbuf.protocol;

/** An event on a stopped node's disk. The server reads it, and the archive writes it. */
public interface StoredEvent {
  /** How far an event has come. A claim makes no difference, and a quarantined one is kept. */
  enum Progress {
    FILLING,
    UNFILTERED,
    KEPT
  }

  /** What a node has of a saved fragment's payload. */
  enum Condition {
    INTACT,
    /** It had yet to fetch it. */
    LACKING,
    /** Its bytes don't match the readout's hash. */
    DAMAGED
  }

  /** A payload as it was read. One that is lacking has no bytes. */
  record Copy(Condition condition, byte[] value) {}

  /** What a claim would say of it, but with no token. */
  Grant grant();

  Progress progress();

  /** Whether it was changed by entries that the node didn't know to be committed. */
  boolean unconfirmed();

  /** The subdetectors whose fragments it has had, in order. */
  int[] saved();

  /** Without what is lacking. */
  long payloadBytes();

  /** Reads one of the {@link #saved} from the disk. */
  Copy read(int subdetector);
}
