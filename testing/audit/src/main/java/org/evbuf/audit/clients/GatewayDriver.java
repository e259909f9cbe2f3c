package org.evbuf.audit.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Offer;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/** The gateway, through a stock Redis client. A lost connection leaves its command in doubt. */
final class GatewayDriver implements ClientDriver {
  private final Endpoints endpoints;
  private @Nullable Jedis jedis;

  GatewayDriver(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  @Override
  public List<Answer> put(List<PlannedFragment> pieces) {
    List<Object> arguments = new ArrayList<>(List.of(pieces.get(0).key().event().run()));
    for (PlannedFragment piece : pieces) {
      arguments.addAll(List.of(piece.key().event(), piece.key().subdetector(), piece.bytes()));
    }
    try {
      return list(call("EV.MPUT", arguments.toArray())).stream()
          .map(GatewayDriver::answer)
          .toList();
    } catch (Refused all) {
      return Collections.nCopies(pieces.size(), all.answer);
    }
  }

  @Override
  public Optional<Value> get(Key key) {
    return call("EV.GET", key.event().run(), key.event(), key.subdetector())
        .map(bytes -> Value.of(key, (byte[]) bytes));
  }

  @Override
  public List<Value> scan(Event first, Event last) {
    List<Value> values = new ArrayList<>();
    for (List<?> from = List.of(first, 0); !from.isEmpty(); ) {
      List<?> page = list(call("EV.SCAN", first.run(), from.get(0), last, "FROM", from.get(1)));
      for (Object item : (List<?>) page.get(1)) {
        List<?> row = (List<?>) item;
        Key key = new Event(first.run(), number(row.get(0))).key((int) number(row.get(1)));
        values.add(Value.of(key, (byte[]) row.get(2)));
      }
      from = (List<?>) page.get(0);
    }
    return values;
  }

  @Override
  public List<Offer> claim(Queue queue, int max, int leaseMs, int waitMs) {
    List<Object> arguments =
        new ArrayList<>(List.of("COUNT", max, "LEASE", leaseMs, "WAIT", waitMs));
    if (queue == Queue.KEPT) {
      arguments.add("KEPT");
    }
    endpoints.lastRun().ifPresent(last -> arguments.addAll(List.of("RUN", "0-" + last)));
    return list(call("EV.CLAIM", arguments.toArray())).stream().map(GatewayDriver::offer).toList();
  }

  static Map<String, Object> fields(Object reply) {
    List<?> pairs = (List<?>) reply;
    Map<String, Object> fields = new HashMap<>();
    for (int i = 0; i < pairs.size(); i += 2) {
      fields.put(text(pairs.get(i)), pairs.get(i + 1));
    }
    return fields;
  }

  static Offer offer(Object reply) {
    Map<String, Object> fields = fields(reply);
    Function<String, Object> field = name -> Objects.requireNonNull(fields.get(name), name);
    Event event = new Event(number(field.apply("run")), number(field.apply("event")));
    return new Offer(
        event,
        number(field.apply("token")),
        (int) number(field.apply("attempt")),
        Incomplete.valueOf(text(field.apply("incomplete"))),
        ((List<?>) field.apply("missing")).stream().map(s -> (int) number(s)).toList(),
        number(field.apply("quarantined")) == 1,
        text(field.apply("stream")),
        values(event, (List<?>) field.apply("fragments")));
  }

  @Override
  public List<Value> read(Event event, long token) {
    return values(event, list(call("EV.READ", event.run(), event, token)));
  }

  @Override
  public void act(Action action) {
    Event event = new Event(action.run(), action.event());
    List<Object> arguments = new ArrayList<>(List.of(action.run(), event, action.token()));
    if (!action.stream().isEmpty()) {
      arguments.add(action.stream());
    }
    call("EV." + action.kind(), arguments.toArray());
  }

  @Override
  public void markIncomplete(Event first, Event last) {
    call("EV.INCOMPLETE", first.run(), first, last);
  }

  @Override
  public void closeRun(long run) {
    call("EV.CLOSE", run);
  }

  @Override
  public void close() {
    Jedis open = jedis;
    jedis = null;
    if (open != null) {
      try {
        open.close();
      } catch (JedisConnectionException alreadyBroken) {
        // The socket is closed all the same.
      }
    }
  }

  Optional<Object> call(String command, Object... arguments) {
    byte[][] encoded = Stream.of(arguments).map(GatewayDriver::encode).toArray(byte[][]::new);
    try {
      if (jedis == null) {
        jedis = new Jedis(endpoints.gateway(), endpoints.redis());
      }
      return Optional.ofNullable(jedis.sendCommand(() -> command.getBytes(UTF_8), encoded));
    } catch (JedisDataException error) {
      throw new Refused(answer(error));
    } catch (JedisConnectionException lost) {
      close();
      throw new Refused(Answer.UNKNOWN);
    }
  }

  private static byte[] encode(Object argument) {
    Object plain = argument instanceof Event e ? Long.toUnsignedString(e.number()) : argument;
    return plain instanceof byte[] bytes ? bytes : plain.toString().getBytes(UTF_8);
  }

  private static List<Value> values(Event event, List<?> pairs) {
    List<Value> values = new ArrayList<>();
    for (int i = 0; i < pairs.size(); i += 2) {
      values.add(Value.of(event.key((int) number(pairs.get(i))), (byte[]) pairs.get(i + 1)));
    }
    return values;
  }

  private static Answer answer(Object reply) {
    String words = reply instanceof JedisDataException e ? "" + e.getMessage() : text(reply);
    return Answer.valueOf(words.split(" ", 2)[0]);
  }

  static List<?> list(Optional<Object> reply) {
    return (List<?>) reply.orElseThrow();
  }

  private static String text(Object reply) {
    return new String((byte[]) reply, UTF_8);
  }

  static long number(Object reply) {
    return reply instanceof Long number ? number : Long.parseUnsignedLong(text(reply));
  }
}
