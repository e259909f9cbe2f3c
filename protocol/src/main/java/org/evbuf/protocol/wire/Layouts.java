package org.evbuf.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Derives each type's layout at one level, by the rules in {@link Codec}. */
final class Layouts {
  private static final Map<Integer, Layouts> BY_LEVEL = new ConcurrentHashMap<>();

  private static final Map<Class<?>, Layout> LEAVES =
      Map.of(
          boolean.class,
          new BooleanLayout(),
          int.class,
          new IntLayout(),
          long.class,
          new LongLayout(),
          Integer.class,
          new IntLayout(),
          Long.class,
          new LongLayout(),
          String.class,
          new StringLayout(),
          ByteBuf.class,
          new BufferLayout(),
          byte[].class,
          new BytesLayout(),
          int[].class,
          new IntsLayout(),
          long[].class,
          new LongsLayout());

  private final int level;

  /** One for each type, so that a record in many messages is looked into once. */
  private final ClassValue<Layout> byClass =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          if (type.isRecord()) {
            Layout plain =
                ChangedLayout.around(new RecordLayout(type, Layouts.this), type, Layouts.this);
            return ConvertingLayout.around(plain, type, level);
          } else if (type.isEnum()) {
            return EnumLayout.of(type, level);
          } else if (type.isSealed()) {
            return new SealedLayout(type, Layouts.this);
          }
          throw new IllegalArgumentException("no layout for " + type);
        }
      };

  private Layouts(int level) {
    this.level = level;
  }

  static Layouts at(int level) {
    return BY_LEVEL.computeIfAbsent(level, Layouts::new);
  }

  private static int since(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? Release.NO_LEVEL : since.value();
  }

  Layout of(RecordComponent component) throws ReflectiveOperationException {
    if (since(component) > level) {
      return AbsentLayout.of(component, at(since(component)).of(component), level);
    } else if (Leveled.class.isAssignableFrom(component.getDeclaringRecord())
        && component.getName().equals("level")) {
      return new LevelLayout(level);
    }
    Layout plain = of(component.getGenericType());
    return UsualLayout.around(PackedLayout.around(plain, component), component);
  }

  Layout of(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return new ListLayout(of(list.getActualTypeArguments()[0]));
    }
    if (type instanceof ParameterizedType optional && optional.getRawType() == Optional.class) {
      return new OptionalLayout(of(optional.getActualTypeArguments()[0]));
    }
    Class<?> plain = (Class<?>) type;
    Layout leaf = LEAVES.get(plain);
    return leaf != null ? leaf : byClass.get(plain);
  }

  /**
   * Reads a count, and refuses one that the input is too short for before anything is allocated.
   */
  private static int count(ByteBuf in, int elementBytes) {
    int count = in.readInt();
    if (count < 0 || count > in.readableBytes() / elementBytes) {
      throw new MalformedException("a count of " + count + " exceeds the bytes that follow");
    }
    return count;
  }

  /** {@code sinces} has the level of each constant. */
  private record EnumLayout(Object[] constants, int[] sinces, int level) implements Layout {
    static EnumLayout of(Class<?> type, int level) {
      Object[] constants = type.getEnumConstants();
      int[] sinces = new int[constants.length];
      try {
        for (int i = 0; i < sinces.length; i++) {
          sinces[i] = since(type.getField(((Enum<?>) constants[i]).name()));
        }
      } catch (NoSuchFieldException e) {
        throw new LinkageError("cannot lay out " + type, e);
      }
      return new EnumLayout(constants, sinces, level);
    }

    private int ordinalOf(Object value) {
      int ordinal = ((Enum<?>) value).ordinal();
      if (sinces[ordinal] > level) {
        throw new LevelException(value.toString(), sinces[ordinal], level);
      }
      return ordinal;
    }

    @Override
    public int size(Object value) {
      ordinalOf(value);
      return 1;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      out.writeByte(ordinalOf(value));
    }

    @Override
    public Object read(ByteBuf in) {
      int ordinal = in.readByte();
      if (sinces[ordinal] > level) {
        throw new MalformedException("level " + level + " has no " + constants[ordinal]);
      }
      return constants[ordinal];
    }
  }

  /** See {@link Leveled}. Before there were levels, a zero byte stood in its place. */
  record LevelLayout(int level) implements Layout {
    @Override
    public int size(Object value) {
      return 0;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {}

    @Override
    public Object read(ByteBuf in) {
      if (level == Release.NO_LEVEL && in.readByte() != 0) {
        throw new MalformedException("it begins with no level");
      }
      return level;
    }
  }

  private static final class BooleanLayout implements Layout {
    @Override
    public int size(Object value) {
      return 1;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      out.writeBoolean((Boolean) value);
    }

    @Override
    public Object read(ByteBuf in) {
      return in.readBoolean();
    }
  }

  private static final class IntLayout implements Layout {
    @Override
    public int size(Object value) {
      return 4;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      out.writeInt((Integer) value);
    }

    @Override
    public Object read(ByteBuf in) {
      return in.readInt();
    }
  }

  private static final class LongLayout implements Layout {
    @Override
    public int size(Object value) {
      return 8;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      out.writeLong((Long) value);
    }

    @Override
    public Object read(ByteBuf in) {
      return in.readLong();
    }
  }

  private static final class StringLayout implements Layout {
    @Override
    public int size(Object value) {
      return 4 + ByteBufUtil.utf8Bytes((String) value);
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      byte[] bytes = ((String) value).getBytes(UTF_8);
      out.writeInt(bytes.length).writeBytes(bytes);
    }

    @Override
    public Object read(ByteBuf in) {
      int count = count(in, 1);
      return count == 0 ? "" : in.readString(count, UTF_8);
    }
  }

  private static final class BytesLayout implements Layout {
    @Override
    public int size(Object value) {
      return 4 + ((byte[]) value).length;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      byte[] bytes = (byte[]) value;
      out.writeInt(bytes.length).writeBytes(bytes);
    }

    @Override
    public Object read(ByteBuf in) {
      byte[] bytes = new byte[count(in, 1)];
      in.readBytes(bytes);
      return bytes;
    }
  }

  private static final class IntsLayout implements Layout {
    @Override
    public int size(Object value) {
      return 4 + 4 * ((int[]) value).length;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      int[] ints = (int[]) value;
      out.writeInt(ints.length);
      for (int each : ints) {
        out.writeInt(each);
      }
    }

    @Override
    public Object read(ByteBuf in) {
      int[] ints = new int[count(in, 4)];
      for (int i = 0; i < ints.length; i++) {
        ints[i] = in.readInt();
      }
      return ints;
    }
  }

  private static final class LongsLayout implements Layout {
    @Override
    public int size(Object value) {
      return 4 + 8 * ((long[]) value).length;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      long[] longs = (long[]) value;
      ByteBuffer bytes = ByteBuffer.allocate(8 * longs.length);
      bytes.asLongBuffer().put(longs);
      out.writeInt(longs.length).writeBytes(bytes.array());
    }

    @Override
    public Object read(ByteBuf in) {
      long[] longs = new long[count(in, 8)];
      in.readSlice(8 * longs.length).nioBuffer().asLongBuffer().get(longs);
      return longs;
    }
  }

  private static final class BufferLayout implements Layout {
    @Override
    public int size(Object value) {
      return 4 + ((ByteBuf) value).readableBytes();
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      ByteBuf part = (ByteBuf) value;
      splicer.splice(out.writeInt(part.readableBytes()), part);
    }

    @Override
    public Object read(ByteBuf in) {
      return in.readSlice(count(in, 1));
    }
  }

  /** By index, since an iterator over many kinds of list would be garbage. */
  private record ListLayout(Layout element) implements Layout {
    @Override
    public int size(Object value) {
      List<?> items = (List<?>) value;
      int size = 4;
      for (int i = 0, count = items.size(); i < count; i++) {
        size += element.size(items.get(i));
      }
      return size;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      List<?> items = (List<?>) value;
      int count = items.size();
      out.writeInt(count);
      for (int i = 0; i < count; i++) {
        element.write(out, items.get(i), splicer);
      }
    }

    @Override
    public Object read(ByteBuf in) {
      int count = count(in, 1);
      List<Object> items = new ArrayList<>(Math.min(count, 64));
      for (int i = 0; i < count; i++) {
        items.add(element.read(in));
      }
      return items;
    }
  }

  private record OptionalLayout(Layout element) implements Layout {
    @Override
    public int size(Object value) {
      Optional<?> optional = (Optional<?>) value;
      return optional.isPresent() ? 1 + element.size(optional.get()) : 1;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      Optional<?> optional = (Optional<?>) value;
      out.writeBoolean(optional.isPresent());
      if (optional.isPresent()) {
        element.write(out, optional.get(), splicer);
      }
    }

    @Override
    public Object read(ByteBuf in) {
      return in.readBoolean() ? Optional.of(element.read(in)) : Optional.empty();
    }
  }

  private static final class SealedLayout implements Layout {
    private record Case(int tag, Layout layout) {}

    private final IdentityHashMap<Class<?>, Case> byClass = new IdentityHashMap<>();
    private final Layout[] byTag = new Layout[128];
    private final Layouts atLevel;

    SealedLayout(Class<?> type, Layouts atLevel) {
      this.atLevel = atLevel;
      addCases(type);
    }

    private void addCases(Class<?> type) {
      for (Class<?> permitted : type.getPermittedSubclasses()) {
        if (permitted.isSealed()) {
          addCases(permitted);
          continue;
        } else if (byClass.containsKey(permitted) || since(permitted) > atLevel.level) {
          // It implements two of the interfaces, or is of a later level.
          continue;
        }
        int tag = Objects.requireNonNull(permitted.getAnnotation(Tag.class)).value();
        if (byTag[tag] != null) {
          throw new IllegalStateException("two records of " + type + " have tag " + tag);
        }
        byTag[tag] = atLevel.of(permitted);
        byClass.put(permitted, new Case(tag, byTag[tag]));
      }
    }

    private Case caseOf(Object value) {
      Class<?> type = value.getClass();
      Case match = byClass.get(type);
      if (match == null) {
        throw new LevelException(type.getSimpleName(), since(type), atLevel.level);
      }
      return match;
    }

    @Override
    public int size(Object value) {
      return 1 + caseOf(value).layout.size(value);
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      Case match = caseOf(value);
      match.layout.write(out.writeByte(match.tag), value, splicer);
    }

    @Override
    public Object read(ByteBuf in) {
      int tag = in.readByte();
      if (tag < 0 || byTag[tag] == null) {
        throw new MalformedException("unknown message tag " + tag);
      }
      return byTag[tag].read(in);
    }

    @Override
    public Object blank() {
      throw new IllegalStateException("a sealed interface has no blank value: use an Optional");
    }
  }
}
