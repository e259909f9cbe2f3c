package org.evbuf.protocol.wire;

import java.util.List;

/** A frame that carries other messages, by whose classes it is counted. */
public interface Envelope {
  List<?> contents();
}
