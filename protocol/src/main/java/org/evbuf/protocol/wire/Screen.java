package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a stranger's unit before its {@link Codec} does, and makes no objects of it. It
 * holds the unit to its bounds, {@link AtMost} and {@link Within}, and to the heap that it may
 * take. Forms that are only stored don't pass. Any thread may call it.
 */
public final class Screen {
  /** A unit is in its layout so far, but may not be read. */
  public static final class Stopped extends Exception {
    private static final long serialVersionUID = 1;

    /** Whether for its kind, which the message then names, and not for a bound. */
    public final boolean forbidden;

    private Stopped(String message, boolean forbidden) {
      super(message, null, false, false);
      this.forbidden = forbidden;
    }
  }

  /** One walk through a unit. */
  public static final class Pass {
    private final ByteBuf in;
    private final Predicate<Class<?>> admits;
    private int at;

    /** Roughly, and without buffers, which stay slices of the input. */
    private long heapBytes;

    private @Nullable Class<?> kind;

    private Pass(ByteBuf in, Predicate<Class<?>> admits) {
      this.in = in;
      this.admits = admits;
      at = in.readerIndex();
    }

    /** Whether that is the first {@link Tag tagged} record in the unit. */
    public boolean isOf(Class<?> record) {
      return kind == record;
    }

    /** Returns where they begin. */
    private int skip(long bytes) {
      if (bytes > in.writerIndex() - at) {
        throw new MalformedException("a frame ends inside its message");
      }
      at += (int) bytes;
      return at - (int) bytes;
    }

    private byte nextByte() {
      return in.getByte(skip(1));
    }

    private int nextCount(String name, int most, String unit) throws Stopped {
      int count = in.getInt(skip(Integer.BYTES));
      if (count < 0 || count > in.writerIndex() - at) {
        throw new MalformedException("a count of " + count + " exceeds the bytes that follow");
      } else if (count > most) {
        throw new Stopped("%s has at most %d %s, not %d".formatted(name, most, unit, count), false);
      }
      return count;
    }
  }

  private interface Step {
    void take(Pass pass) throws Stopped;
  }

  private static final int OBJECT_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;

  /** A string or a list has an array inside. */
  private static final int WRAPPER_BYTES = 3 * OBJECT_BYTES;

  private final Class<?> type;
  private final long mostHeapBytes;
  private final Map<Integer, Step> byLevel = new ConcurrentHashMap<>();

  /** Lists within lists need {@code mostHeapBytes}, as their bounds multiply. */
  public Screen(Class<?> type, long mostHeapBytes) {
    this.type = type;
    this.mostHeapBytes = mostHeapBytes;
  }

  /**
   * Leaves {@code in} as it is. Throws {@link MalformedException} too.
   *
   * @param admits is asked of each tagged record, before anything that it holds is looked at
   */
  public Pass look(ByteBuf in, Predicate<Class<?>> admits) throws Stopped {
    Pass pass = new Pass(in, admits);
    int level = Codec.levelOf(pass.nextByte());
    if (!Release.OWN.speaks(level)) {
      throw new MalformedException("a %s of level %d".formatted(type.getSimpleName(), level));
    }
    byLevel.computeIfAbsent(level, first -> stepOf(type, first)).take(pass);
    if (pass.at != in.writerIndex()) {
      throw new MalformedException(
          in.writerIndex() - pass.at + " bytes follow a " + type.getSimpleName());
    } else if (pass.heapBytes > mostHeapBytes) {
      throw new Stopped("the message has too many parts", false);
    }
    return pass;
  }

  private static boolean has(int level, AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= level;
  }

  private static Step stepOf(Class<?> type, int level) {
    if (type.isEnum() || type == boolean.class) {
      return pass -> pass.skip(1);
    } else if (type.isSealed()) {
      Step[] byTag = new Step[Byte.MAX_VALUE + 1];
      addCases(type, level, byTag);
      return pass -> {
        int tag = pass.nextByte();
        if (tag < 0 || byTag[tag] == null) {
          throw new MalformedException("unknown message tag " + tag);
        }
        byTag[tag].take(pass);
      };
    }
    Step[] parts =
        Arrays.stream(type.getRecordComponents())
            .filter(part -> has(level, part))
            .map(part -> stepOf(part, level))
            .toArray(Step[]::new);
    int mark = ChangedLayout.markOf(type);
    return pass -> {
      if (mark != 0 && pass.nextByte() != mark) {
        throw new MalformedException("a " + type.getSimpleName() + " in a former layout");
      }
      pass.heapBytes += OBJECT_BYTES + (long) Long.BYTES * parts.length;
      for (Step part : parts) {
        part.take(pass);
      }
    };
  }

  private static void addCases(Class<?> type, int level, Step[] byTag) {
    for (Class<?> permitted : type.getPermittedSubclasses()) {
      if (permitted.isSealed()) {
        addCases(permitted, level, byTag);
      } else if (has(level, permitted)) {
        Step body = stepOf(permitted, level);
        byTag[permitted.getAnnotation(Tag.class).value()] =
            pass -> {
              if (!pass.admits.test(permitted)) {
                throw new Stopped(permitted.getSimpleName(), true);
              }
              pass.kind = pass.kind == null ? permitted : pass.kind;
              body.take(pass);
            };
      }
    }
  }

  private static Step stepOf(RecordComponent part, int level) {
    AtMost bound = part.getAnnotation(AtMost.class);
    Step plain =
        stepOf(
            part.getGenericType(), part, bound == null ? Integer.MAX_VALUE : bound.value(), level);
    // A record writes its numbers in full, even usual ones.
    return part.isAnnotationPresent(Usually.class) && !part.getType().isPrimitive()
        ? ifPresent(plain)
        : plain;
  }

  private static Step ifPresent(Step value) {
    return pass -> {
      if (pass.nextByte() != 0) {
        pass.heapBytes += OBJECT_BYTES;
        value.take(pass);
      }
    };
  }

  /** The type is the component's, or one within that. */
  private static Step stepOf(Type type, RecordComponent part, int most, int level) {
    String name = part.getDeclaringRecord().getSimpleName() + "." + part.getName();
    if (type instanceof ParameterizedType outer && outer.getRawType() == Optional.class) {
      return ifPresent(stepOf(outer.getActualTypeArguments()[0], part, most, level));
    } else if (type instanceof ParameterizedType outer && outer.getRawType() == List.class) {
      AtMost bound = part.getAnnotation(AtMost.class);
      int each = bound == null ? Integer.MAX_VALUE : bound.each();
      return listOf(stepOf(outer.getActualTypeArguments()[0], part, each, level), name, most);
    } else if (type == int.class || type == Integer.class) {
      return number(Integer.BYTES, type == int.class, name, part.getAnnotation(Within.class));
    } else if (type == long.class || type == Long.class) {
      return number(Long.BYTES, type == long.class, name, part.getAnnotation(Within.class));
    } else if (type == ByteBuf.class) {
      return pass -> pass.skip(pass.nextCount(name, most, "bytes"));
    } else if (type == String.class || type == byte[].class) {
      return array(1, name, most);
    } else if (type == int[].class || type == long[].class) {
      return array(type == int[].class ? Integer.BYTES : Long.BYTES, name, most);
    }
    return stepOf((Class<?>) type, level);
  }

  private static Step listOf(Step element, String name, int most) {
    return pass -> {
      int count = pass.nextCount(name, most, "elements");
      pass.heapBytes += WRAPPER_BYTES + (long) REFERENCE_BYTES * count;
      for (int i = 0; i < count; i++) {
        element.take(pass);
      }
    };
  }

  private static Step array(int elementBytes, String name, int most) {
    return pass -> {
      long bytes =
          (long) elementBytes
              * pass.nextCount(name, most, elementBytes == 1 ? "bytes" : "elements");
      pass.skip(bytes);
      pass.heapBytes += WRAPPER_BYTES + bytes;
    };
  }

  private static Step number(int bytes, boolean unboxed, String name, @Nullable Within bound) {
    long min = bound == null ? Long.MIN_VALUE : bound.min();
    long max = bound == null ? Long.MAX_VALUE : bound.max();
    return pass -> {
      int at = pass.skip(bytes);
      long value = bytes == Long.BYTES ? pass.in.getLong(at) : pass.in.getInt(at);
      if (value < min || value > max) {
        throw new Stopped("%s must be %d to %d, not %d".formatted(name, min, max, value), false);
      }
      pass.heapBytes += unboxed ? 0 : OBJECT_BYTES;
    };
  }
}
