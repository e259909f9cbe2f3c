package org.evbuf.simulator.load;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.SeededRandom;

/** Puts fragments, and mostly tries again when it may. */
final class Readout {
  private static final int MAX_WAITING = 200;
  private static final int ROW_BYTES = 64;

  /** Of the keys, whose versions differ in nothing that a row shows. */
  private static final double FORGED_SHARE = 0.1;

  /** Of the puts in a run with types, which name any of them. */
  private static final double MISTYPED_SHARE = 0.1;

  private record Put(Key key, int largestBytes, int version) {}

  private final CheckedClient client;
  private final SeededRandom random;
  private final int windowBytes;
  private final Consumer<Key> onSaved;
  private final Deque<Put> waiting = new ArrayDeque<>();
  private int sentBytes;
  private boolean stopped;

  /** The window keeps the client's batches smaller than the simulator's tiny segments. */
  Readout(CheckedClient client, SeededRandom random, int windowBytes, Consumer<Key> onSaved) {
    this.client = client;
    this.random = random;
    this.windowBytes = windowBytes;
    this.onSaved = onSaved;
  }

  /** Each version of a key has different bytes, unless both happen to be empty. */
  void put(Key key, int largestBytes, int version) {
    enqueue(new Put(key, largestBytes, version), 0);
  }

  void stop() {
    stopped = true;
    waiting.clear();
  }

  boolean idle() {
    return sentBytes == 0 && waiting.isEmpty();
  }

  private void enqueue(Put put, int delayMs) {
    client
        .host()
        .program()
        .afterMs(
            delayMs,
            () -> {
              if (!stopped && waiting.size() < MAX_WAITING) {
                waiting.add(put);
                send();
              }
            });
  }

  private void send() {
    while (!waiting.isEmpty() && sentBytes + waiting.element().largestBytes <= windowBytes) {
      Put put = waiting.remove();
      byte[] value = valueOf(put);
      sentBytes += ROW_BYTES + value.length;
      client
          .put(put.key, typeFor(put.key), value)
          .onEnd(
              answer -> {
                sentBytes -= ROW_BYTES + value.length;
                onAnswer(put, answer);
                send();
              });
    }
  }

  private String typeFor(Key key) {
    TriggerTypes types = client.typesOf(key.run());
    return types.exist() && random.chance(MISTYPED_SHARE)
        ? random.pick(types.names())
        : types.nameOf(Run.typeOf(types, key.event()));
  }

  private void onAnswer(Put put, Answer answer) {
    if (answer == Answer.SAVED) {
      onSaved.accept(put.key);
    } else if (answer == Answer.UNKNOWN && random.chance(0.9)) {
      enqueue(put, random.spread(1, 500));
    } else if ((answer == Answer.FULL || answer == Answer.NO_MAJORITY) && random.chance(0.7)) {
      // With other bytes, a refused put that was stored after all shows up as a conflict.
      enqueue(
          new Put(put.key, put.largestBytes, put.version + random.between(0, 1)),
          random.spread(20, 2_000));
    }
  }

  private static byte[] valueOf(Put put) {
    long seed = (put.key.run() * 31 + put.key.event()) * 31 + put.key.subdetector();
    if (new SeededRandom(~seed).chance(FORGED_SHARE)) {
      return ForgedValues.of(seed, put.version);
    }
    SeededRandom bytes = new SeededRandom(seed * 31 + put.version);
    byte[] value = new byte[bytes.chance(0.05) ? 0 : bytes.between(1, put.largestBytes)];
    bytes.generator().nextBytes(value);
    return value;
  }
}
