package org.evbuf.server.events;

/** How far a value is known to be the one that was saved under its key. */
enum Likeness {
  OTHER,
  /** The event is deleted, which leaves fingerprints to compare, and the value has none. */
  SAME_LENGTH,
  /** One of the two has no fingerprint. They are the same, unless one was forged. */
  SAME_HASH,
  SAME
}
