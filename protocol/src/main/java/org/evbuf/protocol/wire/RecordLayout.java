package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** A record as its components in order. Decoding runs the record's own checks. */
final class RecordLayout implements Layout {
  /** Most components are numbers. They go without a call of their layout, and mostly unboxed. */
  private final Class<?>[] types;

  private final Field[] fields;
  private final Layout[] layouts;
  private final Constructor<?> constructor;
  private final int fixedBytes;

  /** The components whose sizes are not in {@link #fixedBytes}. */
  private final int[] varying;

  RecordLayout(Class<?> type, Layouts atLevel) {
    RecordComponent[] components = type.getRecordComponents();
    fields = new Field[components.length];
    layouts = new Layout[components.length];
    types = new Class<?>[components.length];
    try {
      for (int i = 0; i < components.length; i++) {
        fields[i] = type.getDeclaredField(components[i].getName());
        fields[i].setAccessible(true);
        layouts[i] = atLevel.of(components[i]);
        boolean takesNoBytes =
            layouts[i] instanceof AbsentLayout || layouts[i] instanceof Layouts.LevelLayout;
        types[i] = takesNoBytes ? Object.class : components[i].getType();
      }
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot lay out " + type, e);
    }
    int fixed = 0;
    int[] others = new int[components.length];
    int count = 0;
    for (int i = 0; i < components.length; i++) {
      int bytes = fixedBytesOf(i);
      fixed += bytes;
      if (bytes == 0) {
        others[count++] = i;
      }
    }
    fixedBytes = fixed;
    varying = Arrays.copyOf(others, count);
  }

  @Override
  public int size(Object value) {
    int size = fixedBytes;
    for (int i : varying) {
      size += layouts[i].size(component(value, i));
    }
    return size;
  }

  /** The size of a component, or 0 if that depends on its value. */
  private int fixedBytesOf(int i) {
    if (types[i] == long.class) {
      return Long.BYTES;
    } else if (types[i] == int.class) {
      return Integer.BYTES;
    } else if (types[i] == boolean.class) {
      return 1;
    }
    return layouts[i] instanceof RecordLayout inner && inner.varying.length == 0
        ? inner.fixedBytes
        : 0;
  }

  @Override
  public void write(ByteBuf out, Object value, Splicer splicer) {
    try {
      for (int i = 0; i < fields.length; i++) {
        if (types[i] == long.class) {
          out.writeLong(fields[i].getLong(value));
        } else if (types[i] == int.class) {
          out.writeInt(fields[i].getInt(value));
        } else if (types[i] == boolean.class) {
          out.writeBoolean(fields[i].getBoolean(value));
        } else {
          layouts[i].write(out, fields[i].get(value), splicer);
        }
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read a " + constructor.getName(), e);
    }
  }

  @Override
  public Object read(ByteBuf in) {
    Object[] components = new Object[layouts.length];
    for (int i = 0; i < layouts.length; i++) {
      if (types[i] == long.class) {
        components[i] = in.readLong();
      } else if (types[i] == int.class) {
        components[i] = in.readInt();
      } else {
        components[i] = layouts[i].read(in);
      }
    }
    return make(components);
  }

  @Override
  public Object blank() {
    return make(Arrays.stream(layouts).map(Layout::blank).toArray());
  }

  private Object make(Object[] components) {
    try {
      return constructor.newInstance(components);
    } catch (InvocationTargetException e) {
      throw Layout.refused(e.getTargetException(), constructor.getName());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + constructor, e);
    }
  }

  private Object component(Object value, int i) {
    try {
      return fields[i].get(value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + fields[i], e);
    }
  }
}
