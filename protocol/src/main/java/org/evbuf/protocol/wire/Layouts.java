package org.evbuf.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Derives a type's layout, by the rules in {@link Codec}. */
final class Layouts {
  private Layouts() {}

  static Layout of(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return new ListLayout(of(list.getActualTypeArguments()[0]));
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return new RecordLayout(plain);
    } else if (plain.isEnum()) {
      Object[] constants = plain.getEnumConstants();
      return new Leaf<>(
          Enum.class,
          v -> 1,
          (out, v) -> out.writeByte(v.ordinal()),
          in -> constants[in.readByte()]);
    } else if (plain.isSealed()) {
      return new SealedLayout(plain);
    }
    return Objects.requireNonNull(LEAVES.get(plain), () -> "no layout for " + plain);
  }

  private static final Layout LONG =
      new Leaf<>(Long.class, v -> 8, ByteBuf::writeLong, ByteBuf::readLong);

  private static final Map<Class<?>, Layout> LEAVES =
      Map.of(
          boolean.class,
          new Leaf<>(Boolean.class, v -> 1, ByteBuf::writeBoolean, ByteBuf::readBoolean),
          int.class,
          new Leaf<>(Integer.class, v -> 4, ByteBuf::writeInt, ByteBuf::readInt),
          long.class,
          LONG,
          Long.class,
          LONG,
          String.class,
          new Leaf<>(
              String.class,
              v -> 4 + ByteBufUtil.utf8Bytes(v),
              (out, v) -> out.writeInt(ByteBufUtil.utf8Bytes(v)).writeBytes(v.getBytes(UTF_8)),
              in -> in.readSlice(count(in, 1)).toString(UTF_8)),
          ByteBuf.class,
          new BufferLayout(),
          byte[].class,
          new Leaf<>(
              byte[].class,
              v -> 4 + v.length,
              (out, v) -> out.writeInt(v.length).writeBytes(v),
              Layouts::readBytes),
          int[].class,
          new Leaf<>(int[].class, v -> 4 + 4 * v.length, Layouts::writeInts, Layouts::readInts));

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

  private static byte[] readBytes(ByteBuf in) {
    byte[] bytes = new byte[count(in, 1)];
    in.readBytes(bytes);
    return bytes;
  }

  private static void writeInts(ByteBuf out, int[] values) {
    out.writeInt(values.length);
    for (int value : values) {
      out.writeInt(value);
    }
  }

  private static int[] readInts(ByteBuf in) {
    int[] values = new int[count(in, 4)];
    Arrays.setAll(values, i -> in.readInt());
    return values;
  }

  private record Leaf<T>(
      Class<T> type,
      ToIntFunction<T> sizer,
      BiConsumer<ByteBuf, T> writer,
      Function<ByteBuf, ?> reader)
      implements Layout {
    @Override
    public int size(Object value) {
      return sizer.applyAsInt(type.cast(value));
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      writer.accept(out, type.cast(value));
    }

    @Override
    public Object read(ByteBuf in) {
      return reader.apply(in);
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

  private record ListLayout(Layout element) implements Layout {
    @Override
    public int size(Object value) {
      int size = 4;
      for (Object item : (List<?>) value) {
        size += element.size(item);
      }
      return size;
    }

    @Override
    public void write(ByteBuf out, Object value, Splicer splicer) {
      List<?> items = (List<?>) value;
      out.writeInt(items.size());
      for (Object item : items) {
        element.write(out, item, splicer);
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

  private static final class SealedLayout implements Layout {
    private record Case(int tag, Layout layout) {}

    private final Map<Class<?>, Case> byClass = new HashMap<>();
    private final Layout[] byTag = new Layout[128];

    SealedLayout(Class<?> type) {
      addCases(type);
    }

    private void addCases(Class<?> type) {
      for (Class<?> permitted : type.getPermittedSubclasses()) {
        if (permitted.isSealed()) {
          addCases(permitted);
          continue;
        }
        int tag = Objects.requireNonNull(permitted.getAnnotation(Tag.class)).value();
        if (byTag[tag] != null) {
          throw new IllegalStateException("two records of " + type + " have tag " + tag);
        }
        byTag[tag] = of(permitted);
        byClass.put(permitted, new Case(tag, byTag[tag]));
      }
    }

    private Case caseOf(Object value) {
      return Objects.requireNonNull(byClass.get(value.getClass()));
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
  }
}
