package org.evbuf.protocol.net;

import org.evbuf.protocol.Limits;

/** A message doesn't fit a frame. Nothing of it was queued, and its link goes on. */
public final class OversizeFrameException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public OversizeFrameException(int frameBytes) {
    super("a frame of " + frameBytes + " bytes exceeds " + Limits.MAX_FRAME_BYTES);
  }
}
