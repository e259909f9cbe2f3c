package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** The layout of a record that has {@link FormerComponents}. */
final class ChangedLayout implements Layout {
  private final Layout current;
  private final int mark;
  private final Constructor<?> former;
  private final List<Function<ByteBuf, Object>> formerParts;

  private ChangedLayout(Layout current, Constructor<?> former) {
    this.current = current;
    this.former = former;
    former.setAccessible(true);
    mark = -former.getAnnotation(FormerComponents.class).before();
    formerParts =
        Arrays.stream(former.getGenericParameterTypes()).map(ChangedLayout::readerOf).toList();
  }

  /** The layout of the record's present components is all of it, if they never changed. */
  static Layout around(Layout current, Class<?> record) {
    List<Constructor<?>> formers =
        Arrays.stream(record.getDeclaredConstructors())
            .filter(constructor -> constructor.isAnnotationPresent(FormerComponents.class))
            .toList();
    if (formers.size() > 1) {
      throw new IllegalStateException(record + " has more than one former layout");
    }
    return formers.isEmpty() ? current : new ChangedLayout(current, formers.get(0));
  }

  private static Function<ByteBuf, Object> readerOf(Type type) {
    if (type == boolean.class) {
      return ByteBuf::readBoolean;
    } else if (type == int.class) {
      return ByteBuf::readInt;
    }
    return type == long.class ? ByteBuf::readLong : Layouts.of(type)::read;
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
  public Object read(ByteBuf in) {
    if (in.getByte(in.readerIndex()) == mark) {
      return current.read(in.skipBytes(1));
    }
    try {
      return former.newInstance(formerParts.stream().map(part -> part.apply(in)).toArray());
    } catch (InvocationTargetException e) {
      throw Layout.refused(e.getTargetException(), former.getName());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + former, e);
    }
  }
}
