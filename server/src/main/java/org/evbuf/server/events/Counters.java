package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import org.evbuf.protocol.Tokens;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.store.Item;
import org.jspecify.annotations.Nullable;

/** The group's two sequences, its time and level, and the oldest map that its owner may go by. */
final class Counters extends Item {
  private static final int TAG_SHIFT = 48;

  long orders;
  long claims;

  /** The {@link LogClock log time} of the last applied entry. */
  long timeMs;

  /**
   * The highest level of the entries applied. A rule that a level changes asks this, and never the
   * release or the map, so that all replicas change over at the same entry.
   */
  int level = Release.FIRST_LEVEL;

  Outages outages = Outages.NONE;

  /** What a new owner's first entry will make of them, until that is applied. It is not saved. */
  @Nullable Outages comingOutages;

  /** See {@link Command.RequireMap}. */
  long leastMapVersion;

  /** Stored in the top 16 bits of {@link #claims}, which never reaches them. */
  int tokenTag;

  /** See {@link Outages#backdated}. */
  long backdated(long logMs) {
    return (comingOutages == null ? outages : comingOutages).backdated(logMs);
  }

  long nextToken(int group) {
    claims++;
    return Tokens.of(claims, tokenTag, group);
  }

  boolean issuesTokensOf(long clusterId) {
    return tokenTag == Tokens.tagOf(clusterId) && claims >= Tokens.firstSequence(clusterId, claims);
  }

  void issueTokensOf(long clusterId) {
    tokenTag = Tokens.tagOf(clusterId);
    claims = Math.max(claims, Tokens.firstSequence(clusterId, claims));
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.COUNTERS_WITH_LEVEL.ordinal())
        .writeLong(orders)
        .writeLong((long) tokenTag << TAG_SHIFT | claims)
        .writeLong(timeMs)
        .writeLong(leastMapVersion)
        .writeByte(level);
    Outages.CODEC.write(out, outages);
  }

  void read(ItemKind kind, ByteBuf in) {
    orders = in.readLong();
    long tagAndClaims = in.readLong();
    tokenTag = (int) (tagAndClaims >>> TAG_SHIFT);
    claims = tagAndClaims & ((1L << TAG_SHIFT) - 1);
    boolean withLevel = kind == ItemKind.COUNTERS_WITH_LEVEL;
    boolean withMap = withLevel || kind == ItemKind.COUNTERS_WITH_MAP;
    timeMs = withMap || kind == ItemKind.COUNTERS ? in.readLong() : 0;
    leastMapVersion = withMap ? in.readLong() : 0;
    level = withLevel ? in.readByte() : Release.FIRST_LEVEL;
    outages = withLevel ? Outages.CODEC.read(in) : Outages.NONE;
  }
}
