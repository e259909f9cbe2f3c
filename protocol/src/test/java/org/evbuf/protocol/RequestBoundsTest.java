package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.AtMost;
import org.evbuf.protocol.wire.Packed;
import org.evbuf.protocol.wire.Within;
import org.junit.jupiter.api.Test;

/** A new part of a request must say how large it may be. */
class RequestBoundsTest {
  /** They name something, and a node answers any value by looking it up. */
  private static final Pattern NAMES =
      Pattern.compile(
          "(?i).*(id|group|run|event|subdetector|block|token|term|version|revision|level|node|number)"
              + "|lineage|label|client|worker|writer|connection|sequence|identity|boot|first|last");

  /** Their records refuse what is out of range, as users fill them in. */
  private static final Set<Class<?>> SELF_CHECKED =
      Set.of(
          RunSettings.class,
          RunChange.class,
          Stages.class,
          Blocks.class,
          Ending.class,
          ClusterMap.Shape.class,
          RefusalCounts.class,
          Sender.class,
          Request.TakeOut.class);

  /** Each is only compared, or is cut down to its limit where it is used. */
  private static final Set<String> ANY_VALUE =
      Set.of(
          "Age.sentMs",
          "Claim.longestLeaseMs",
          "Claim.minAgeMs",
          "Claim.patienceMs",
          "Held.idleMs",
          "Node.drainedIn",
          "Node.outUntilMs",
          "Node.outUntilUptimeMs",
          "OrderOrigin.ageMs",
          "Read.maxBytes",
          "Ticket.issuedMs",
          "Ticketed.leftMs",
          "Watch.waitMs",
          "Watch.wanted");

  private final List<RecordComponent> parts = partsOf(Call.class).distinct().toList();

  private static Stream<RecordComponent> partsOf(Type type) {
    if (type instanceof ParameterizedType outer) {
      return partsOf(outer.getActualTypeArguments()[0]);
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return Stream.of(plain.getRecordComponents())
          .flatMap(part -> Stream.concat(Stream.of(part), partsOf(part.getGenericType())));
    }
    return plain.isSealed() && plain.isInterface()
        ? Stream.of(plain.getPermittedSubclasses()).flatMap(RequestBoundsTest::partsOf)
        : Stream.empty();
  }

  private static String nameOf(RecordComponent part) {
    return part.getDeclaringRecord().getSimpleName() + "." + part.getName();
  }

  private static Type unwrapped(Type type) {
    return type instanceof ParameterizedType outer && outer.getRawType() == Optional.class
        ? outer.getActualTypeArguments()[0]
        : type;
  }

  private static boolean hasLength(Type type) {
    return type instanceof ParameterizedType
        || type == String.class
        || type == ByteBuf.class
        || ((Class<?>) type).isArray();
  }

  private static boolean lacksLength(RecordComponent part) {
    Type type = unwrapped(part.getGenericType());
    AtMost bound = part.getAnnotation(AtMost.class);
    if (bound == null) {
      return hasLength(type);
    }
    return type instanceof ParameterizedType list
        && hasLength(unwrapped(list.getActualTypeArguments()[0]))
        && bound.each() == 0;
  }

  @Test
  void everyListAndTextHasItsGreatestLength() {
    assertThat(parts).extracting(RequestBoundsTest::nameOf).contains("Runs.streams", "Sender.name");
    assertThat(parts.stream().filter(RequestBoundsTest::lacksLength).map(RequestBoundsTest::nameOf))
        .as("these need @AtMost")
        .isEmpty();
    assertThat(parts)
        .as("no screen can see into a packed list")
        .noneMatch(part -> part.isAnnotationPresent(Packed.class));
  }

  @Test
  void everyQuantityHasItsRange() {
    Set<Type> numbers = Set.of(int.class, long.class, Integer.class, Long.class);
    assertThat(
            parts.stream()
                .filter(part -> numbers.contains(unwrapped(part.getGenericType())))
                .filter(part -> !part.isAnnotationPresent(Within.class))
                .filter(part -> !NAMES.matcher(part.getName()).matches())
                .filter(part -> !SELF_CHECKED.contains(part.getDeclaringRecord()))
                .map(RequestBoundsTest::nameOf))
        .as("these need @Within")
        .isSubsetOf(ANY_VALUE);
  }
}
