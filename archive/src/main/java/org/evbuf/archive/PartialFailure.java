package org.evbuf.archive;

import java.io.IOException;

/** A file has failed because of its own stream or event, and others may still be written. */
final class PartialFailure extends IOException {
  private static final long serialVersionUID = 1;

  PartialFailure(String message, Throwable cause) {
    super(message, cause);
  }
}
