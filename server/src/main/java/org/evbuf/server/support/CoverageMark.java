package org.evbuf.server.support;

import java.util.function.ObjIntConsumer;

/** Paths that seldom run in production, marked so that tests can show that they reach them. */
public enum CoverageMark {
  LOG_TRUNCATED,
  OWNER_LOST_MAJORITY,
  OWNERSHIP_TRANSFERRED,
  GROUP_LEFT_UNFIT_OWNER,
  SPARE_CHOSEN,
  BARE_ENTRY_STORED,
  UNAPPLIED_PAYLOAD_KEPT,
  GROUP_QUIESCED,
  MEMBERSHIP_CHANGED,
  ENTRIES_READ_FROM_DISK,
  APPEND_DROPPED_FOR_ROOM,
  STATE_INSTALLED,
  MOVED_DURING_INSTALL,
  INSTALL_GIVEN_UP,
  REPLICA_DISCARDED,
  PAYLOAD_FETCHED,
  PAYLOAD_DAMAGED,
  SURVIVOR_COPIED,
  ENTRY_COPIED,
  SAVED_BEFORE_CHANGE,
  COPIED_BEFORE_CHANGE,
  SEGMENT_FREED,
  TORN_TAIL_CUT,
  DISK_DAMAGED,
  DISK_ROLLED_BACK,
  REFUSED_FULL,
  PUT_ASKED_FOR_ROOM,
  ROOM_GRANTED,
  PUT_WAITED,
  PUT_HELD,
  PUT_AWAITED_RULING,
  AWAY_FROM_UNFIT,
  AWAY_FROM_SILENT,
  RULINGS_CAPPED,
  LINK_PAUSED,
  WORKERS_YIELDED,
  BACKLOG_PASSED,
  RANGE_SHED,
  CREDIT_ASKED,
  MARKED_FOR_SPACE,
  MARKED_IN_STEPS,
  LEFT_OUT_IN_MAP,
  RETRY_AFTER_DELETE,
  WRONG_TYPE_REFUSED,
  EVENTS_FORGOTTEN,
  RUN_RETIRED,
  CLAIM_DISCARDED,
  BACKED_OFF,
  QUARANTINED,
  PASSED_ON,
  DELETE_OVERRULED,
  RESULT_HELD_BACK,
  SALVAGED;

  private static final int NO_GROUP = -1;

  private static ObjIntConsumer<CoverageMark> observer = (path, group) -> {};

  public void reached() {
    reachedIn(NO_GROUP);
  }

  public void reachedIn(int group) {
    observer.accept(this, group);
  }

  /** Replaces the process's observer, which is called on the thread that reaches a path. */
  public static void observe(ObjIntConsumer<CoverageMark> next) {
    observer = next;
  }
}
