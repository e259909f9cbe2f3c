package org.evbuf.server.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.wire.Leveled;
import org.evbuf.protocol.wire.Release;

/**
 * Makes well-formed messages of any type, by reflection, so that new ones are covered unasked. Most
 * numbers are tiny, and so name groups, runs and events that exist; the rest lie at the edges.
 */
public final class Nonsense {
  private static final long[] EDGES = {
    -1,
    -2,
    63,
    64,
    Limits.MIN_LEASE_MS,
    1_000,
    Limits.MAX_SUBDETECTORS,
    65_535,
    65_536,
    Limits.MAX_RUN,
    1L << 32,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };
  private static final List<String> TEXTS =
      List.of("", "", "a", "0", "a.b,c", "../x", "\0\n%s", "é😀", "x".repeat(300));

  /** Checked records nest, so that drawing until each accepts its values would take minutes. */
  private static final int SPARES = 20;

  private final RandomGenerator random;
  private final Map<Class<?>, List<Object>> spares = new HashMap<>();

  public Nonsense(RandomGenerator random) {
    this.random = random;
  }

  public <T> T of(Class<T> type) {
    return type.cast(value(type));
  }

  long number() {
    return random.nextInt(5) > 0 ? random.nextInt(4) : EDGES[random.nextInt(EDGES.length)];
  }

  private int count() {
    return random.nextInt(100) == 0 ? Limits.MAX_BATCH_EVENTS + 1 : random.nextInt(4);
  }

  private Object value(Type type) {
    if (type instanceof ParameterizedType list) {
      Type element = list.getActualTypeArguments()[0];
      if (list.getRawType() == Optional.class) {
        return random.nextInt(3) == 0 ? Optional.of(value(element)) : Optional.empty();
      }
      return Stream.generate(() -> value(element)).limit(count()).toList();
    }
    Class<?> plain = (Class<?>) type;
    if (plain == Fragments.class) {
      return fragments();
    } else if (plain.isRecord()) {
      return record(plain);
    } else if (plain.isEnum()) {
      return oneOf(List.of(plain.getEnumConstants()));
    } else if (plain.isSealed()) {
      return value(oneOf(casesOf(plain).toList()));
    }
    return switch (plain.getSimpleName()) {
      case "boolean" -> random.nextBoolean();
      case "int", "Integer" -> (int) number();
      case "long", "Long" -> number();
      case "String" -> oneOf(TEXTS);
      case "byte[]" -> new byte[count()];
      case "int[]" -> IntStream.generate(() -> (int) number()).limit(count()).toArray();
      case "long[]" -> LongStream.generate(this::number).limit(count()).toArray();
      case "ByteBuf" -> Unpooled.wrappedBuffer(new byte[count()]);
      default -> throw new IllegalArgumentException("no nonsense for " + plain);
    };
  }

  /** The records that a sealed interface stands for. */
  public static Stream<Class<?>> casesOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(Nonsense::casesOf)
        : Stream.of(type);
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Object record(Class<?> type) {
    return draw(type).orElseGet(() -> spare(type));
  }

  private Object spare(Class<?> type) {
    List<Object> accepted = spares.computeIfAbsent(type, unused -> new ArrayList<>());
    while (accepted.size() < SPARES) {
      draw(type).ifPresent(accepted::add);
    }
    return oneOf(accepted);
  }

  private Optional<Object> draw(Class<?> type) {
    RecordComponent[] parts = type.getRecordComponents();
    try {
      var constructor =
          type.getDeclaredConstructor(
              Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      Object[] values = Arrays.stream(parts).map(part -> value(part.getGenericType())).toArray();
      if (Leveled.class.isAssignableFrom(type)) {
        // It comes first, and only the highest has a form for all that the unit may carry.
        values[0] = Release.OWN.highestLevel();
      }
      return Optional.of(constructor.newInstance(values));
    } catch (InvocationTargetException refused) {
      // The record's own checks refuse these values, so the wire couldn't carry them either.
      return Optional.empty();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a " + type, e);
    }
  }

  private Fragments fragments() {
    ByteBuf table = Unpooled.buffer();
    ByteBuf values = Unpooled.buffer();
    for (int rows = count(); rows > 0; rows--) {
      byte[] value = new byte[random.nextInt(3) * 100];
      long hash = random.nextInt(20) == 0 ? number() : FragmentHasher.hash(value, 0, value.length);
      FragmentTable.addRow(table, number(), (int) number(), value.length, hash);
      values.writeBytes(value);
    }
    return new Fragments(ByteBufUtil.getBytes(table), values);
  }
}
