package org.evbuf.cli;

import static java.util.stream.Collectors.joining;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Packed;
import org.evbuf.protocol.wire.Since;
import org.evbuf.protocol.wire.Tag;
import org.evbuf.protocol.wire.Usually;

/** Says in text how a level lays out each type that some codecs reach: a line for each form. */
final class LayoutListing {
  private final int level;
  private final Set<Class<?>> seen = new HashSet<>();
  private final SortedSet<String> lines = new TreeSet<>();

  private LayoutListing(int level) {
    this.level = level;
  }

  static List<String> of(Collection<? extends Codec<?>> codecs, int level) {
    LayoutListing listing = new LayoutListing(level);
    for (Codec<?> codec : codecs) {
      if (listing.has(codec.type())) {
        listing.lines.add((codec.isOfUnit() ? "unit " : "value ") + listing.visit(codec.type()));
      }
    }
    return List.copyOf(listing.lines);
  }

  private boolean has(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= level;
  }

  /** Lists the type and all that it holds, and returns its name. */
  private String visit(Type type) {
    if (type instanceof ParameterizedType generic) {
      return visit(generic.getRawType()) + "<" + visit(generic.getActualTypeArguments()[0]) + ">";
    }
    Class<?> plain = (Class<?>) type;
    if (!plain.getName().startsWith("org.evbuf.")) {
      return plain.getSimpleName();
    }
    String name = plain.getCanonicalName().substring("org.evbuf.".length());
    if (seen.add(plain)) {
      formsOf(plain).forEach(form -> lines.add(name + " " + form));
    }
    return name;
  }

  private List<String> formsOf(Class<?> type) {
    List<String> forms = new ArrayList<>();
    if (type.isEnum()) {
      for (Object each : type.getEnumConstants()) {
        Enum<?> constant = (Enum<?>) each;
        if (has(fieldOf(type, constant.name()))) {
          forms.add("%03d %s".formatted(constant.ordinal(), constant.name()));
        }
      }
    } else if (type.isRecord()) {
      forms.add(
          Arrays.stream(type.getRecordComponents())
              .filter(this::has)
              .map(this::describe)
              .collect(joining(", ", "(", ")")));
      Stream.<Executable[]>of(type.getDeclaredConstructors(), type.getDeclaredMethods())
          .flatMap(Arrays::stream)
          .filter(maker -> maker.isAnnotationPresent(FormerComponents.class))
          .forEach(maker -> forms.add(describe(maker)));
    } else {
      casesOf(type)
          .filter(this::has)
          .forEach(
              each ->
                  forms.add(
                      "%03d %s".formatted(each.getAnnotation(Tag.class).value(), visit(each))));
    }
    return forms;
  }

  private static Stream<Class<?>> casesOf(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(LayoutListing::casesOf)
        : Stream.of(type);
  }

  private String describe(RecordComponent component) {
    Usually usually = component.getAnnotation(Usually.class);
    return visit(component.getGenericType())
        + " "
        + component.getName()
        + packing(component)
        + (usually == null ? "" : " usually " + usually.value());
  }

  private String describe(Executable former) {
    String before = "before " + former.getAnnotation(FormerComponents.class).before();
    return Arrays.stream(former.getParameters())
        .map(part -> visit(part.getParameterizedType()) + packing(part))
        .collect(joining(", ", before + " (", ")"));
  }

  private static String packing(AnnotatedElement list) {
    Packed packed = list.getAnnotation(Packed.class);
    return packed == null ? "" : " packed by " + packed.value().getCanonicalName();
  }

  private static Field fieldOf(Class<?> type, String name) {
    try {
      return type.getDeclaredField(name);
    } catch (NoSuchFieldException e) {
      throw new LinkageError(type + " lacks " + name, e);
    }
  }
}
