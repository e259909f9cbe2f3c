package org.evbuf.protocol;

/** The stated limits. Past one, a call is refused as {@code INVALID}. */
public final class Limits {
  public static final long MAX_RUN = 0xffff_ffffL;

  /** As times in nanoseconds, three days. */
  public static final long MAX_EVENT_SPACING = 1L << 48;

  public static final long MAX_RANGE_WIDTH = 1L << 56;
  public static final int MAX_SUBDETECTORS = 4096;

  /** The most trigger types of a run. */
  public static final int MAX_TYPES = 32;

  /** The most spans of events, each without one subdetector, that a run has. */
  public static final int MAX_LEAVE_OUTS = 1024;

  public static final int MAX_FRAGMENT_BYTES = 4 << 20;

  /** The most fragments in one put message or one page of a read. */
  public static final int MAX_BATCH_FRAGMENTS = 4096;

  /** The most payload in one put message or one reply. Any one fragment fits. */
  public static final int MAX_BATCH_BYTES = MAX_FRAGMENT_BYTES;

  /** The put bytes that a link may have unanswered before its node has given it credit. */
  public static final int FIRST_CREDIT_BYTES = 64 << 10;

  /**
   * How long a node awaits a batch that it has called for, and what it has said of its load holds.
   */
  public static final int CREDIT_LASTS_MS = 2_000;

  /** Roughly what a put costs besides its value, so that the bounds hold for empty ones too. */
  public static final int PUT_OVERHEAD_BYTES = 128;

  /** A worker loop's claim may wait for this part of its last handler's time, to share a round. */
  public static final int HANDLER_PER_PATIENCE = 16;

  /** The most events in one claim, and the most actions in one message. */
  public static final int MAX_BATCH_EVENTS = 256;

  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** Larger than a jumbo frame, so a path that drops large packets doesn't seem to have mended. */
  public static final int LARGE_PROBE_BYTES = 10_000;

  public static final int MIN_LEASE_MS = 100;
  public static final int MAX_LEASE_MS = 3_600_000;

  /** The most that a lease is lengthened to because workers have stalled. */
  public static final int MAX_LENGTHENED_LEASE_MS = 120_000;

  public static final int MAX_WATCH_MS = 30_000;
  public static final int MAX_GROUPS = 16_384;

  /** The most streams of one keep. */
  public static final int MAX_STREAMS = 16;

  /** The largest result of one keep. */
  public static final int MAX_RESULT_BYTES = 16 << 10;

  /** The most {@link Decision#extraBytes} in one message. Any one keep fits. */
  public static final int MAX_BATCH_DECISION_BYTES = 64 << 10;

  /** The most events in a sample. */
  public static final int MAX_SAMPLE_EVENTS = 64;

  /**
   * Stream names become the names of folders, so they are kept plain. Some file systems drop a last
   * dot, and readers take whatever ends in .h5 for a file.
   */
  public static final String STREAM_PATTERN =
      "[A-Za-z0-9][A-Za-z0-9._-]{0,63}(?<!\\.)(?<!\\.[hH]5)";

  /** A group remembers what so many of its latest marks and take-backs have done. */
  public static final int MAX_RECEIPTS = 512;

  /** A put's deadline is less far off than this. */
  public static final int MAX_DEADLINE_MS = 86_400_000;

  /** Of the puts that one client holds. */
  public static final long MAX_BACKLOG_BYTES = 1L << 40;

  /** Of one message's rows. */
  static final int MAX_TABLE_BYTES = MAX_BATCH_FRAGMENTS * FragmentTable.ROW_BYTES;

  /**
   * An address or a name in a call. It leaves the refusal of most wrong ones to their own rules.
   */
  static final int MAX_TEXT_BYTES = 2048;

  static final int MAX_LISTED_NODES = MAX_GROUPS;

  /** Runs or subdetectors in one list. */
  static final int MAX_LISTED_NUMBERS = 1 << 17;

  private Limits() {}
}
