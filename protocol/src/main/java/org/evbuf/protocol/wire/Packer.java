package org.evbuf.protocol.wire;

import java.util.List;

/** The form of a {@link Packed} list. */
public interface Packer<T> {
  /** The caller doesn't change the bytes. */
  byte[] pack(List<T> items);

  /** It may keep the bytes. Throws {@link MalformedException}. */
  List<T> unpack(byte[] bytes);
}
