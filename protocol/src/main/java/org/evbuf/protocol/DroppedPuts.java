package org.evbuf.protocol;

/**
 * The puts and keeps that a node has dropped from its logs, and that their groups have not shown to
 * have. As a rule nobody was told of them. But a restored machine can make a group forget some that
 * were saved.
 *
 * @param kept how many a dump would find
 * @param missed those of them that their groups lack, or may have finished without
 * @param freed how many it had no room to keep, or can no longer read
 * @param freedMissed those of them that may have been missed
 * @param undecided those of the kept that may yet turn out to be missed
 */
public record DroppedPuts(long kept, long missed, long freed, long freedMissed, long undecided) {
  public static final DroppedPuts NONE = new DroppedPuts(0, 0, 0, 0, 0);

  public boolean needsOperator() {
    return missed + freedMissed > 0;
  }
}
