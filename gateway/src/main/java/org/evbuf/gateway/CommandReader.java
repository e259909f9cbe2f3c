package org.evbuf.gateway;

import com.dynatrace.hash4j.hashing.HashStream64;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Turns a connection's bytes into commands. It refuses an oversized command before storing it, and
 * reads past it, so that the connection lives on.
 *
 * <p>A put is never refused for want of memory, since only an owner can tell whether it repeats a
 * saved fragment. So it takes the room for all its keys at its first word. A value without room is
 * replaced by its digest.
 */
final class CommandReader implements RespParser.Listener {
  static final int MAX_COMMAND_BYTES = Limits.MAX_FRAME_BYTES;
  static final int MAX_WORDS = 4 + 3 * Limits.MAX_BATCH_FRAGMENTS;

  /** The limit is for values. This much more is for their keys, at 20 digits a word. */
  private static final int MAX_KEYS_BYTES = 20 * MAX_WORDS;

  /** Roughly what a command costs on the heap beyond its words. */
  private static final int COMMAND_OVERHEAD_BYTES = 256;

  /** Roughly what a word costs on the heap beyond its bytes. */
  private static final int WORD_OVERHEAD_BYTES = 32;

  /** Roughly what the client holds for each fragment until it is answered, beyond its words. */
  private static final int PUT_OVERHEAD_BYTES = 352;

  /** The same for an action on a claim, which holds most while its run is looked up. */
  private static final int ACTION_OVERHEAD_BYTES = 880;

  /** More than any number in a key takes, and about what a value's digest costs. */
  private static final int KEY_BYTES = 96;

  /** More than a verdict takes with its longest result and streams. */
  private static final int MAX_VERDICT_BYTES = 32 << 10;

  /** An empty word, as it is sent. */
  private static final int LEAST_WORD_BYTES = "$0\r\n\r\n".length();

  private static final byte[] EMPTY = {};

  private final MemoryBudget memory;
  private final Session session;
  private final RespParser parser = new RespParser(this);
  private @Nullable Command whole;

  private List<byte[]> words = List.of();
  private long wordsLeft;
  private @Nullable Verb verb;

  /** The size that a command's limit applies to, which clients can work out. */
  private long sizeBytes;

  /** What the command has taken of the gateway's memory. */
  private long bytes;

  /** The room for a put's keys, until that has been taken. */
  private int wantedBytes;

  /** What is left of that room, once it has. */
  private int roomBytes;

  /** The part of the room that its fragments so far have used for what the client will hold. */
  private int prepaidBytes;

  private @Nullable Result refusal;
  private byte[] word = EMPTY;
  private int filled;

  /** What has yet to come of a word that is kept. */
  private int unfilled;

  private Map<Integer, Command.Digest> digests = Map.of();

  /** Stands in for {@link #word} while a value that can't be kept streams past. */
  private @Nullable HashStream64 hasher;

  CommandReader(MemoryBudget memory, Session session) {
    this.memory = memory;
    this.session = session;
  }

  /**
   * Reads up to the end of a command, and returns that. Once memory is half used, it also stops
   * where a put wants room.
   */
  @Nullable Command read(ByteBuf in) {
    parser.parse(in);
    Command command = whole;
    whole = null;
    return command;
  }

  boolean isInsideCommand() {
    return wordsLeft > 0;
  }

  /** The room that the put being read needs before its next word, or 0. */
  int wantedBytes() {
    return wantedBytes;
  }

  void onRoomTaken() {
    roomBytes = wantedBytes - prepaidBytes - unfilled;
    bytes += prepaidBytes + unfilled;
    word = unfilled == 0 ? word : Arrays.copyOf(word, filled + unfilled);
    wantedBytes = 0;
  }

  /** Whether the command being read has room for more than has arrived. */
  boolean hasBookedRoom() {
    return wantedBytes == 0 && roomBytes + prepaidBytes + unfilled > MemoryBudget.SMALL_BYTES;
  }

  /**
   * Keeps only what has arrived. The command wants the rest of its room again before it goes on.
   */
  void giveBackRoom() {
    wantedBytes = roomBytes + prepaidBytes + unfilled;
    roomBytes = 0;
    bytes -= prepaidBytes + unfilled;
    word = unfilled == 0 ? word : Arrays.copyOf(word, filled);
    memory.release(wantedBytes);
  }

  /** Whether the command being read holds memory that others could be waiting for. */
  boolean holdsRoom() {
    return bytes + roomBytes > MemoryBudget.SMALL_BYTES;
  }

  /** The least that has yet to come of a put that wants room. */
  long leastBytesLeft() {
    return (wordsLeft - 1) * LEAST_WORD_BYTES;
  }

  /** Drops what has been stored of the command being read. */
  void discard() {
    memory.release(bytes + roomBytes);
    bytes = 0;
    roomBytes = 0;
    wantedBytes = 0;
    prepaidBytes = 0;
    unfilled = 0;
    sizeBytes = 0;
    verb = null;
    words = List.of();
    digests = Map.of();
    word = EMPTY;
    hasher = null;
  }

  @Override
  public void beginCommand(int count) {
    wordsLeft = count;
    words = new ArrayList<>();
    refusal = null;
    if (wordsLeft > MAX_WORDS) {
      refuse(
          Result.of(
              Answer.INVALID,
              "a command holds at most " + Limits.MAX_BATCH_FRAGMENTS + " fragments"));
    }
  }

  @Override
  public void beginWord(int length) {
    filled = 0;
    if (refusal != null) {
      return;
    }
    sizeBytes += length;
    if (sizeBytes > MAX_COMMAND_BYTES + MAX_KEYS_BYTES) {
      refuse(
          Result.of(
              Answer.INVALID, "a command holds at most " + (MAX_COMMAND_BYTES >> 20) + " MiB"));
      return;
    }
    int paid = payFromRoom(length);
    if (tryTake(costOfWord(length) - paid)) {
      word = new byte[length];
      unfilled = length;
    } else if (!session.isAuthenticated()) {
      refuse(Session.NOT_AUTHENTICATED);
    } else if (isAtFragmentsValue()) {
      hasher = FragmentHasher.stream();
      word = EMPTY;
    } else {
      refuse(MemoryBudget.FULL);
    }
  }

  /** The room pays for all of a key, and for a value's start or its digest. */
  private int payFromRoom(int length) {
    if (wantedBytes > 0) {
      // With memory to spare, the inlet doesn't stop to ask.
      memory.take(wantedBytes);
      onRoomTaken();
    }
    int paid = Math.min(roomBytes, costOfWord(Math.min(length, KEY_BYTES)));
    roomBytes -= paid;
    bytes += paid;
    prepaidBytes += isAtFragmentsValue() ? Math.min(paid, PUT_OVERHEAD_BYTES) : 0;
    return paid;
  }

  private boolean tryTake(int cost) {
    if (cost == 0) {
      return true;
    } else if (bytes + cost <= MemoryBudget.SMALL_BYTES) {
      memory.take(cost);
    } else if (!session.isAuthenticated() || !tryTakeLarge(cost)) {
      return false;
    }
    bytes += cost;
    return true;
  }

  /** Claims may hold all memory, and only their verdicts free it. */
  private boolean tryTakeLarge(int cost) {
    boolean verdict = verb != null && verb.actsOnClaim() && bytes + cost <= MAX_VERDICT_BYTES;
    return verdict ? memory.tryTakeFromReserve(cost) : memory.tryTake(cost);
  }

  /** A few bytes such as {@code 0-3999} become a long list once the command starts. */
  private void countSelection() {
    int count = words.size();
    if (count > 2
        && !isPut()
        && !tryTake(Arguments.bytesOfSelection(words.subList(count - 2, count)))) {
      refuse(session.isAuthenticated() ? MemoryBudget.FULL : Session.NOT_AUTHENTICATED);
    }
  }

  private static int roomForKeys(int words) {
    return words * (KEY_BYTES + WORD_OVERHEAD_BYTES) + words / 3 * PUT_OVERHEAD_BYTES;
  }

  private int costOfWord(int keptBytes) {
    return keptBytes + WORD_OVERHEAD_BYTES + (isAtFragmentsValue() ? PUT_OVERHEAD_BYTES : 0);
  }

  private int costOfCommand() {
    boolean acts = verb != null && verb.actsOnClaim();
    return COMMAND_OVERHEAD_BYTES + (acts ? ACTION_OVERHEAD_BYTES : 0);
  }

  private boolean isPut() {
    return verb != null && verb.overlap() == Verb.Overlap.PUTS;
  }

  private boolean isAtFragmentsValue() {
    return isPut() && words.size() > 3 && wordsLeft % 3 == 1;
  }

  @Override
  public void fill(ByteBuffer in, int length) {
    if (hasher != null) {
      byte[] part = new byte[length];
      in.get(part);
      hasher.putBytes(part);
    } else if (refusal == null) {
      in.get(word, filled, length);
      unfilled -= length;
    } else {
      in.position(in.position() + length);
    }
    filled += length;
  }

  @Override
  public boolean endWord() {
    if (hasher != null) {
      digests = digests.isEmpty() ? new HashMap<>() : digests;
      digests.put(words.size(), new Command.Digest(filled, hasher.getAsLong()));
      hasher = null;
    }
    if (refusal == null) {
      verb = words.isEmpty() ? Verb.named(word) : verb;
      words.add(word);
      countSelection();
    }
    if (--wordsLeft > 0) {
      if (words.size() == 1 && isPut() && session.isAuthenticated()) {
        wantedBytes = roomForKeys((int) wordsLeft);
      }
      return wantedBytes == 0 || !memory.isHalfUsed();
    }
    int cost = costOfCommand();
    memory.take(cost);
    whole = new Command(verb, words, digests, bytes + cost, refusal);
    bytes = 0;
    discard();
    return false;
  }

  private void refuse(Result answer) {
    refusal = answer;
    discard();
  }
}
