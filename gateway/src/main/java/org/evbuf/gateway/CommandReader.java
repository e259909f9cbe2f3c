package org.evbuf.gateway;

import com.dynatrace.hash4j.hashing.HashStream64;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.redis.ArrayHeaderRedisMessage;
import io.netty.handler.codec.redis.BulkStringHeaderRedisMessage;
import io.netty.handler.codec.redis.BulkStringRedisContent;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.InlineCommandRedisMessage;
import io.netty.handler.codec.redis.LastBulkStringRedisContent;
import io.netty.handler.codec.redis.RedisCodecException;
import io.netty.handler.codec.redis.RedisMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Joins the pieces from Netty's decoder into commands. Unlike Netty's aggregators, it refuses an
 * oversized command before storing it, and reads past it, so that the connection lives on.
 */
final class CommandReader {
  static final int MAX_COMMAND_BYTES = Limits.MAX_FRAME_BYTES;
  static final int MAX_WORDS = 4 + 3 * Limits.MAX_BATCH_FRAGMENTS;

  /** Roughly what a command costs on the heap beyond its words. */
  private static final int COMMAND_OVERHEAD_BYTES = 256;

  /** Roughly what a word costs on the heap beyond its bytes. */
  private static final int WORD_OVERHEAD_BYTES = 32;

  /** Roughly what the client holds for each fragment until it is answered, beyond its words. */
  private static final int PUT_OVERHEAD_BYTES = 352;

  /** The same for an action on a claim. */
  private static final int ACTION_OVERHEAD_BYTES = 640;

  /** More than any number in a key takes, and about what a value's digest costs. */
  private static final int KEY_BYTES = 96;

  private static final Result OWNER_NOT_ASKED =
      Result.of(
          Answer.NO_MAJORITY,
          "Nothing was done: the gateway has no memory to ask an owner. Try again.");

  private static final byte[] EMPTY = {};

  private final MemoryBudget memory;
  private final Session session;

  private List<byte[]> words = List.of();
  private long wordsLeft;
  private @Nullable Verb verb;

  /** The size that a command's limit applies to, which clients can work out. */
  private long sizeBytes;

  /** What the command has taken of the gateway's memory. */
  private long bytes;

  private @Nullable Result refusal;
  private byte[] word = EMPTY;
  private int filled;
  private Map<Integer, Command.Digest> digests = Map.of();

  /** Stands in for {@link #word} while a value that can't be kept streams past. */
  private @Nullable HashStream64 hasher;

  /** Runs once a put that is refused unread is whole. One that is cut off will be sent again. */
  private @Nullable Runnable unreadCounter;

  CommandReader(MemoryBudget memory, Session session) {
    this.memory = memory;
    this.session = session;
  }

  /** The command that this piece completes, if any. */
  @Nullable Command accept(RedisMessage piece) {
    if (!isInsideCommand()) {
      begin(piece);
    } else if (piece instanceof BulkStringHeaderRedisMessage header) {
      beginWord(header.bulkStringLength());
    } else if (piece instanceof FullBulkStringRedisMessage empty && !empty.isNull()) {
      beginWord(0);
      return endWord();
    } else if (piece instanceof BulkStringRedisContent part
        && !(piece instanceof FullBulkStringRedisMessage)) {
      fill(part.content());
      return piece instanceof LastBulkStringRedisContent ? endWord() : null;
    } else {
      throw new RedisCodecException("a command's arguments must be bulk strings");
    }
    return null;
  }

  boolean isInsideCommand() {
    return wordsLeft > 0;
  }

  /** Drops what has been stored of the command being read. */
  void discard() {
    memory.release(bytes);
    bytes = 0;
    sizeBytes = 0;
    verb = null;
    words = List.of();
    digests = Map.of();
    word = EMPTY;
    hasher = null;
  }

  private void begin(RedisMessage piece) {
    if (piece instanceof InlineCommandRedisMessage line && line.content().isEmpty()) {
      return; // `redis-cli --pipe` ends its input with a blank line.
    }
    // Without inline commands, a web page can't smuggle one to loopback in an HTTP request.
    if (!(piece instanceof ArrayHeaderRedisMessage header) || header.length() < 1) {
      throw new RedisCodecException("a command must be an array of bulk strings");
    }
    wordsLeft = header.length();
    words = new ArrayList<>();
    refusal = null;
    if (wordsLeft > MAX_WORDS) {
      refuse(
          Result.of(
              Answer.INVALID,
              "a command holds at most " + Limits.MAX_BATCH_FRAGMENTS + " fragments"));
    }
  }

  private void beginWord(int length) {
    filled = 0;
    if (refusal != null) {
      return;
    }
    sizeBytes += length + WORD_OVERHEAD_BYTES;
    int cost = costOfWord(length);
    if (sizeBytes > MAX_COMMAND_BYTES) {
      refuse(
          Result.of(
              Answer.INVALID, "a command holds at most " + (MAX_COMMAND_BYTES >> 20) + " MiB"));
    } else if (bytes + cost <= MemoryBudget.SMALL_BYTES) {
      memory.take(cost);
    } else if (!session.isAuthenticated()) {
      refuse(Session.NOT_AUTHENTICATED);
    } else if (!memory.tryTake(cost)) {
      beginWordWithoutRoom(length);
      return;
    }
    if (refusal == null) {
      bytes += cost;
      word = new byte[length];
    }
  }

  /** A retry of a saved fragment needs no room, so a put goes on with its keys and digests. */
  private void beginWordWithoutRoom(int length) {
    int cost = costOfWord(Math.min(length, KEY_BYTES));
    if (!isPut() || (length > KEY_BYTES && !isAtFragmentsValue())) {
      refuse(MemoryBudget.FULL);
    } else if (!memory.tryTakeFromReserve(cost)) {
      unreadCounter =
          FragmentCommands.counterOfUnread(
              session, new Command(verb, words, digests, 0, null), words.size() + wordsLeft);
      refuse(OWNER_NOT_ASKED);
    } else {
      bytes += cost;
      hasher = length > KEY_BYTES ? FragmentHasher.stream() : null;
      word = hasher == null ? new byte[length] : EMPTY;
    }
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

  private void fill(ByteBuf part) {
    if (hasher != null) {
      filled += part.readableBytes();
      hasher.putBytes(ByteBufUtil.getBytes(part));
    } else if (refusal == null) {
      int length = part.readableBytes();
      part.readBytes(word, filled, length);
      filled += length;
    }
  }

  private @Nullable Command endWord() {
    if (hasher != null) {
      digests = digests.isEmpty() ? new HashMap<>() : digests;
      digests.put(words.size(), new Command.Digest(filled, hasher.getAsLong()));
      hasher = null;
    }
    if (refusal == null) {
      verb = words.isEmpty() ? Verb.named(word) : verb;
      words.add(word);
    }
    if (--wordsLeft > 0) {
      return null;
    }
    if (unreadCounter != null) {
      unreadCounter.run();
      unreadCounter = null;
    }
    int cost = costOfCommand();
    memory.take(cost);
    Command command = new Command(verb, words, digests, bytes + cost, refusal);
    bytes = 0;
    discard();
    return command;
  }

  private void refuse(Result answer) {
    refusal = answer;
    discard();
  }
}
