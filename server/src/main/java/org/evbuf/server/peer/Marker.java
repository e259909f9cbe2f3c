package org.evbuf.server.peer;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.evbuf.protocol.Limits;

/**
 * A node's evidence that its file is the one that it last wrote, kept in {@link Markers}. The
 * process may die between any two stores, so each leaves a true statement.
 *
 * <pre>
 * salt u64 | former salt u64 | sequence u64 | a bit for each group
 * </pre>
 *
 * <p>It says that a file with either salt and at least that sequence has forgotten nothing of the
 * groups whose bits are set. A salt is drawn at each start, so it tells apart two copies of a file
 * that have both run.
 */
public final class Marker {
  private static final int SALT = 0;
  private static final int FORMER_SALT = 8;
  private static final int SEQUENCE = 16;
  private static final int GROUPS = 24;

  /** A word more than there can be, so that the bit past the last group says "all later ones". */
  private static final int MOST_GROUPS = Limits.MAX_GROUPS + Long.SIZE;

  public static final int BYTES = GROUPS + MOST_GROUPS / Byte.SIZE;

  private ByteBuffer bytes;

  public Marker(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /** Call now and then, in case its memory has been taken away. */
  public void keepIn(Markers markers) {
    bytes = markers.renewed(bytes);
  }

  /** A new identity has promised nothing. */
  public void begin(long salt) {
    resume(salt, 0, salt);
    vouchFrom(0);
  }

  /**
   * Takes up a file that a start has found, and returns whether it is the one last written. If it
   * isn't, no group is vouched for any longer.
   *
   * @param salt what the file will have once this start's first checkpoint is durable
   */
  public boolean resume(long foundSalt, long foundSequence, long salt) {
    boolean current =
        (foundSalt == bytes.getLong(SALT) || foundSalt == bytes.getLong(FORMER_SALT))
            && foundSequence >= bytes.getLong(SEQUENCE);
    if (!current) {
      vouchForNone();
    }
    store(FORMER_SALT, foundSalt);
    store(SALT, salt);
    store(SEQUENCE, foundSequence);
    return current;
  }

  /** The start's first checkpoint is durable. Call before any promise is made. */
  public void onStarted() {
    store(FORMER_SALT, bytes.getLong(SALT));
  }

  /** Call before anyone is told that the promises up to this sequence are durable. */
  void onSynced(long sequence) {
    store(SEQUENCE, sequence);
  }

  boolean vouchesFor(int group) {
    return group >= 0 && group < MOST_GROUPS && (bytes.getLong(wordOf(group)) & 1L << group) != 0;
  }

  void setVouchesFor(int group, boolean vouches) {
    if (group >= 0 && group < MOST_GROUPS) {
      long word = bytes.getLong(wordOf(group));
      store(wordOf(group), vouches ? word | 1L << group : word & ~(1L << group));
    }
  }

  /** For this group, and all that were or will be laid out after it. */
  void vouchFrom(int firstGroup) {
    for (int group = firstGroup; group < MOST_GROUPS; group++) {
      setVouchesFor(group, true);
    }
  }

  public void vouchForNone() {
    for (int at = GROUPS; at < BYTES; at += Long.BYTES) {
      store(at, 0);
    }
  }

  private static int wordOf(int group) {
    return GROUPS + group / Long.SIZE * Long.BYTES;
  }

  private void store(int at, long word) {
    bytes.putLong(at, word);
    VarHandle.storeStoreFence();
  }
}
