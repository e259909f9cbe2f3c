package org.evbuf.protocol.wire;

/** A record with bytes whose meaning depends on the level. A codec converts it as it writes it. */
public interface Convertible<T> {
  /** The same in that level's terms, which takes as many bytes. */
  T at(int level);
}
