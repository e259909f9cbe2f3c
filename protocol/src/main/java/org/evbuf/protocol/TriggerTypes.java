package org.evbuf.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.evbuf.protocol.wire.AtMost;

/**
 * A run's trigger types, which never change. They are numbered from 1 in their order. In a run that
 * declares none, every event has the number {@link #UNTYPED} and the empty name.
 */
public record TriggerTypes(@AtMost(Limits.MAX_TYPES) List<TriggerType> all) {
  public static final TriggerTypes NONE = new TriggerTypes(List.of());

  public static final int UNTYPED = 0;

  /** The number of a type that the run doesn't have. */
  public static final int UNKNOWN = -1;

  public TriggerTypes {
    all = List.copyOf(all);
    if (all.size() > Limits.MAX_TYPES) {
      throw new IllegalArgumentException(
          "a run has up to " + Limits.MAX_TYPES + " types, not " + all.size());
    }
    for (int later = 1; later < all.size(); later++) {
      String name = all.get(later).name();
      if (all.subList(0, later).stream().anyMatch(type -> type.name().equals(name))) {
        throw new IllegalArgumentException("type " + name + " is given twice");
      }
    }
  }

  /** Reads each as {@link TriggerType#parse} does. */
  public static TriggerTypes parse(String... texts) {
    return new TriggerTypes(Arrays.stream(texts).map(TriggerType::parse).toList());
  }

  public boolean exist() {
    return !all.isEmpty();
  }

  /** How many subdetectors a run needs to have all of theirs. */
  public int leastSubdetectors() {
    return all.stream().mapToInt(type -> type.subdetectors().length()).max().orElse(0);
  }

  public int numberOf(String name) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).name().equals(name)) {
        return i + 1;
      }
    }
    return name.isEmpty() && !exist() ? UNTYPED : UNKNOWN;
  }

  public String nameOf(int type) {
    return type == UNTYPED ? "" : all.get(type - 1).name();
  }

  /** None for {@link #UNTYPED}. */
  public Optional<TriggerType> numbered(int type) {
    return type == UNTYPED ? Optional.empty() : Optional.of(all.get(type - 1));
  }

  public List<String> names() {
    return all.stream().map(TriggerType::name).toList();
  }

  /** Whether the run has such a type, and its events have this one of the run's subdetectors. */
  public boolean admit(int type, int subdetector) {
    return exist()
        ? type > UNTYPED && type <= all.size() && all.get(type - 1).includes(subdetector)
        : type == UNTYPED;
  }

  /** Why they don't {@link #admit} a fragment of the type with this name. */
  public String whyNot(long run, String name, int subdetector) {
    int type = numberOf(name);
    return type == UNKNOWN
        ? whyUnknown(run, name)
        : "type %s of run %d has subdetectors %s, not %d"
            .formatted(name, run, Spelling.ranges(all.get(type - 1).subdetectors()), subdetector);
  }

  /** Throws {@link IllegalArgumentException} unless the run has types of all these names. */
  public void requireAll(long run, List<String> names) {
    for (String name : TriggerType.choice(names)) {
      if (numberOf(name) == UNKNOWN) {
        throw new IllegalArgumentException(whyUnknown(run, name));
      }
    }
  }

  private String whyUnknown(long run, String name) {
    String known = String.join(", ", names());
    if (name.isEmpty()) {
      return "run %d has trigger types, so a put must name one of %s".formatted(run, known);
    }
    return "run %d has no type '%.40s'%s"
        .formatted(run, name, exist() ? ", only " + known : ": it was opened without types");
  }

  @Override
  public String toString() {
    return exist() ? all.stream().map(Object::toString).collect(Collectors.joining(" ")) : "none";
  }
}
