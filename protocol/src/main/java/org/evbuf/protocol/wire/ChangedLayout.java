package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The layout of a record that has {@link FormerComponents}. */
final class ChangedLayout implements Layout {
  /** A former layout, and the mark of the one that replaced it. */
  private record Former(Executable maker, List<Function<ByteBuf, Object>> parts, int nextMark) {
    static Former of(Executable maker, Layouts atLevel) {
      maker.setAccessible(true);
      return new Former(
          maker,
          Arrays.stream(maker.getParameters()).map(part -> readerOf(part, atLevel)).toList(),
          -maker.getAnnotation(FormerComponents.class).before());
    }

    Object read(ByteBuf in) {
      Object[] components = parts.stream().map(part -> part.apply(in)).toArray();
      try {
        return maker instanceof Method factory
            ? factory.invoke(null, components)
            : ((Constructor<?>) maker).newInstance(components);
      } catch (InvocationTargetException e) {
        throw Layout.refused(e.getTargetException(), maker.getDeclaringClass().getName());
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot call " + maker, e);
      }
    }
  }

  private final Layout current;
  private final int mark;

  /** The oldest first. */
  private final List<Former> formers;

  private ChangedLayout(Layout current, List<Former> formers) {
    this.current = current;
    this.formers = formers;
    mark = formers.get(formers.size() - 1).nextMark;
  }

  /** The layout of the record's present components is all of it, if they never changed. */
  static Layout around(Layout current, Class<?> record, Layouts atLevel) {
    List<Former> formers =
        makersOf(record)
            .map(maker -> Former.of(maker, atLevel))
            .sorted(Comparator.comparingInt(Former::nextMark).reversed())
            .toList();
    return formers.isEmpty() ? current : new ChangedLayout(current, formers);
  }

  private static Stream<Executable> makersOf(Class<?> record) {
    return Stream.<Executable[]>of(record.getDeclaredConstructors(), record.getDeclaredMethods())
        .flatMap(Arrays::stream)
        .filter(maker -> maker.isAnnotationPresent(FormerComponents.class));
  }

  /** The byte that precedes the record's present components, or 0 if none does. */
  static int markOf(Class<?> record) {
    return -makersOf(record)
        .mapToInt(maker -> maker.getAnnotation(FormerComponents.class).before())
        .max()
        .orElse(0);
  }

  private static Function<ByteBuf, Object> readerOf(Parameter parameter, Layouts atLevel) {
    Type type = parameter.getParameterizedType();
    if (type == boolean.class) {
      return ByteBuf::readBoolean;
    } else if (type == int.class) {
      return ByteBuf::readInt;
    } else if (type == long.class) {
      return ByteBuf::readLong;
    }
    try {
      return PackedLayout.around(atLevel.of(type), parameter)::read;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot lay out " + parameter, e);
    }
  }

  @Override
  public int size(Object value) {
    return 1 + current.size(value);
  }

  @Override
  public void write(ByteBuf out, Object value, Splicer splicer) {
    current.write(out.writeByte(mark), value, splicer);
  }

  @Override
  public Object blank() {
    return current.blank();
  }

  @Override
  public Object read(ByteBuf in) {
    byte first = in.getByte(in.readerIndex());
    if (first == mark) {
      return current.read(in.skipBytes(1));
    }
    for (int i = 1; i < formers.size(); i++) {
      if (first == formers.get(i - 1).nextMark) {
        return formers.get(i).read(in.skipBytes(1));
      }
    }
    return formers.get(0).read(in);
  }
}
