package org.evbuf.cli;

/** The exit codes, which scripts rely on. */
final class Exit {
  static final int OK = 0;

  /** The call was refused, or the command failed. */
  static final int FAILED = 1;

  /** The command line was wrong, and nothing was tried. */
  static final int USAGE = 2;

  /** There was no event to claim, or no such fragment. */
  static final int NOTHING = 3;

  /** The call may or may not have taken effect. */
  static final int IN_DOUBT = 4;

  /** A node or server is to be started again, by the same path. This is {@code EX_TEMPFAIL}. */
  static final int RESTART = 75;

  private Exit() {}
}
