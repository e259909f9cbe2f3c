package org.evbuf.comparisons;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntConsumer;

/**
 * Event building on Valkey: one hash per event, sharded by the client. Fragments go in by plain
 * HSETNX so that they never pass through Lua; every pipeline that writes ends with WAITAOF 1 1.
 */
public final class ValkeyPeer {
  private static final String LIBRARY =
      """
      #!lua name=events
      -- ARGV: events just written. The 41st field, the fencing token, marks an event as queued.
      redis.register_function('complete', function(_, events)
        for _, event in ipairs(events) do
          if redis.call('HLEN', event) == 40 then
            redis.call('HSET', event, 'token', 0)
            redis.call('RPUSH', 'ready', event)
          end
        end
      end)
      -- ARGV: most events wanted, lease deadline. Returns event, token, event, token, ...
      redis.register_function('claim', function(_, args)
        local claims = {}
        for _, event in ipairs(redis.call('LPOP', 'ready', args[1]) or {}) do
          redis.call('ZADD', 'leases', args[2], event)
          claims[#claims + 1] = event
          claims[#claims + 1] = tostring(redis.call('HINCRBY', event, 'token', 1))
        end
        return claims
      end)
      -- ARGV: what claim returned.
      redis.register_function('finish', function(_, claims)
        for i = 1, #claims, 2 do
          if redis.call('HGET', claims[i], 'token') ~= claims[i + 1] then
            return redis.error_reply('stale token')
          end
          redis.call('UNLINK', claims[i])
          redis.call('ZREM', 'leases', claims[i])
        end
      end)
      """;

  private final Options options;
  private final Load load;
  private final int[] ports;

  private ValkeyPeer(Options options) {
    this.options = options;
    load = new Load(options, 3);
    ports =
        Arrays.stream(options.text("primaries", "").split(",", -1))
            .mapToInt(Integer::parseInt)
            .toArray();
  }

  public static void main(String[] args) {
    Threads.runOrFail(() -> new ValkeyPeer(new Options(args)).run());
  }

  private void run() throws Exception {
    for (int port : ports) {
      Resp primary = new Resp(port);
      while (text(primary.call("INFO", "replication")).split("state=online", -1).length < 3) {
        Thread.sleep(50);
      }
      primary.call("FUNCTION", "LOAD", LIBRARY);
      primary.call("WAITAOF", 1, 2, 0);
      for (int i = 0; i < options.number("workers-per-shard", 4); i++) {
        Threads.spawn("worker", () -> work(port));
      }
    }
    List<IntConsumer> readouts = new ArrayList<>();
    for (int s = 0; s < Payload.READOUTS; s++) {
      readouts.add(readout(s));
    }
    load.run("valkey", readouts);
  }

  private IntConsumer readout(int readout) throws IOException {
    List<BlockingQueue<Integer>> queues = new ArrayList<>();
    for (int port : ports) {
      BlockingQueue<Integer> queue = new LinkedBlockingQueue<>();
      Resp connection = new Resp(port);
      queues.add(queue);
      Threads.spawn("writer", () -> write(connection, readout, queue));
    }
    return event -> queues.get(event % ports.length).add(event);
  }

  /** WAITAOF blocks the connection, so one batch is in flight and the next grows meanwhile. */
  private void write(Resp connection, int readout, BlockingQueue<Integer> queue) throws Exception {
    int batchLimit = options.number("batch", 64);
    byte[] fragment = new byte[Payload.BYTES];
    while (true) {
      List<Integer> events = new ArrayList<>(List.of(queue.take()));
      queue.drainTo(events, batchLimit - 1);
      for (int event : events) {
        Payload.fill(event, readout, fragment);
        connection.send("HSETNX", event, readout, fragment);
      }
      connection.send(fcall("complete", events.toArray()));
      connection.send("WAITAOF", 1, 1, 0);
      connection.flush();
      for (int event : events) {
        if (!connection.read().equals(1L)) {
          throw new IllegalStateException("event " + event + " written twice");
        }
      }
      connection.read();
      expectDurable(connection.read());
      for (int event : events) {
        load.acked(event, readout);
      }
    }
  }

  /** Each round finishes the last claims and takes new ones under a single WAITAOF. */
  private void work(int port) throws Exception {
    Resp connection = new Resp(port);
    int claimLimit = options.number("claim", 64);
    Object[] held = {};
    while (true) {
      if (held.length > 0) {
        connection.send(fcall("finish", held));
      }
      connection.send(fcall("claim", claimLimit, System.currentTimeMillis() + 10_000));
      connection.send("WAITAOF", 1, 1, 0);
      connection.flush();
      if (held.length > 0) {
        connection.read();
      }
      Object[] claims = (Object[]) connection.read();
      expectDurable(connection.read());
      load.finished(held.length / 2);

      held = claims;
      if (held.length == 0) {
        Thread.sleep(1);
      }
      for (int i = 0; i < held.length; i += 2) {
        connection.send("HGETALL", held[i]);
      }
      connection.flush();
      for (int i = 0; i < held.length; i += 2) {
        check(number(held[i]), (Object[]) connection.read());
      }
    }
  }

  private void check(int event, Object[] hash) {
    if (hash.length != 2 * (Payload.READOUTS + 1)) {
      throw new IllegalStateException("partial event " + event);
    }
    for (int i = 0; i < hash.length; i += 2) {
      if (!text(hash[i]).equals("token")) {
        Payload.check(event, number(hash[i]), ByteBuffer.wrap((byte[]) hash[i + 1]));
      }
    }
    load.delivered(event);
  }

  private static void expectDurable(Object reply) {
    Object[] fsyncs = (Object[]) reply;
    if ((long) fsyncs[0] < 1 || (long) fsyncs[1] < 1) {
      throw new IllegalStateException("not on a majority");
    }
  }

  private static Object[] fcall(String function, Object... arguments) {
    List<Object> words = new ArrayList<>(List.of("FCALL", function, 0));
    words.addAll(Arrays.asList(arguments));
    return words.toArray();
  }

  private static String text(Object bulk) {
    return new String((byte[]) bulk, StandardCharsets.ISO_8859_1);
  }

  private static int number(Object bulk) {
    return Integer.parseInt(text(bulk));
  }
}
