package org.evbuf.server.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Array;
import java.lang.reflect.Executable;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.wire.AtMost;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Tag;
import org.evbuf.protocol.wire.Usually;
import org.evbuf.protocol.wire.Within;

/**
 * Writes a request in its layout, but with some fields at or past their bounds, or as large as a
 * frame allows. No record's own checks stand in the way, as they would of a codec.
 */
final class ExtremeFrames {
  private static final int MOST_BYTES = Limits.MAX_FRAME_BYTES - 1024;

  private static final long[] EDGES = {
    0, 1, -1, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };

  private final RandomGenerator random;
  private final Nonsense nonsense;
  private final ByteBuf out = Unpooled.buffer();
  private int fields;
  private List<Integer> extreme = List.of();

  ExtremeFrames(RandomGenerator random, Nonsense nonsense) {
    this.random = random;
    this.nonsense = nonsense;
  }

  /** With up to so many of its fields changed. It is empty if it has outgrown a frame. */
  byte[] of(Request request, int changes) {
    write(request, List.of());
    int all = Math.max(1, fields);
    write(request, Stream.generate(() -> random.nextInt(all)).limit(changes).toList());
    return out.readableBytes() > MOST_BYTES ? new byte[0] : ByteBufUtil.getBytes(out);
  }

  private void write(Request request, List<Integer> chosen) {
    out.clear();
    fields = 0;
    extreme = chosen;
    writeValue(request, Request.class);
  }

  private void writeValue(Object value, Type type) {
    if (value instanceof Optional<?> optional) {
      out.writeBoolean(optional.isPresent());
      optional.ifPresent(present -> writeValue(present, inside(type)));
    } else if (value instanceof List<?> list) {
      out.writeInt(list.size());
      // A long list would otherwise draw all the changes.
      int before = fields;
      List<Integer> chosen = extreme;
      for (int i = 0; i < list.size(); i++) {
        writeValue(list.get(i), inside(type));
        before = i == 0 ? fields : before;
        extreme = List.of();
      }
      fields = before;
      extreme = chosen;
    } else if (value instanceof Record record) {
      writeRecord(record, ((Class<?>) type).isSealed());
    } else {
      writeLeaf(value);
    }
  }

  private static Type inside(Type type) {
    return ((ParameterizedType) type).getActualTypeArguments()[0];
  }

  private void writeRecord(Record record, boolean tagged) {
    Class<?> type = record.getClass();
    if (tagged) {
      out.writeByte(type.getAnnotation(Tag.class).value());
    }
    Stream.<Executable[]>of(type.getDeclaredConstructors(), type.getDeclaredMethods())
        .flatMap(Arrays::stream)
        .filter(maker -> maker.isAnnotationPresent(FormerComponents.class))
        .mapToInt(maker -> -maker.getAnnotation(FormerComponents.class).before())
        .min()
        .ifPresent(out::writeByte);
    for (RecordComponent part : type.getRecordComponents()) {
      if (part.isAnnotationPresent(Usually.class) && !part.getType().isPrimitive()) {
        out.writeBoolean(true);
      }
      try {
        writeField(part.getAccessor().invoke(record), part);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot read " + part, e);
      }
    }
  }

  private void writeField(Object value, RecordComponent part) {
    boolean hasLength =
        value instanceof List
            || value instanceof String
            || value instanceof ByteBuf
            || value.getClass().isArray();
    if (!(hasLength || value instanceof Number) || !extreme.contains(fields++)) {
      writeValue(value, part.getGenericType());
    } else if (value instanceof Integer) {
      out.writeInt((int) edgeOf(part.getAnnotation(Within.class)));
    } else if (value instanceof Long) {
      out.writeLong(edgeOf(part.getAnnotation(Within.class)));
    } else {
      writeLengthy(value, part);
    }
  }

  private long edgeOf(Within bound) {
    if (bound == null || random.nextBoolean()) {
      return EDGES[random.nextInt(EDGES.length)];
    }
    return (random.nextBoolean() ? bound.min() : bound.max()) + random.nextInt(-1, 2);
  }

  /** One element many times over. A list's texts differ, so that no set can shrink it. */
  private void writeLengthy(Object value, RecordComponent part) {
    int countAt = out.writerIndex();
    out.writeInt(0);
    boolean texts = value instanceof List && inside(part.getGenericType()) == String.class;
    if (texts) {
      writeLeaf("00000");
    } else if (value instanceof List<?> list) {
      Type element = inside(part.getGenericType());
      writeValue(list.isEmpty() ? nonsense.of((Class<?>) element) : list.get(0), element);
    } else {
      out.writeZero(value instanceof int[] ? Integer.BYTES - 1 : 0).writeByte('0');
    }
    int first = countAt + Integer.BYTES;
    int size = out.writerIndex() - first;
    AtMost bound = part.getAnnotation(AtMost.class);
    int fitting = Math.max(1, (MOST_BYTES - (64 << 10) - first) / size);
    int count =
        bound == null || random.nextInt(8) == 0
            ? fitting
            : Math.min(fitting, bound.value() + random.nextInt(2));
    byte[] element = ByteBufUtil.getBytes(out, first, size);
    for (int i = 1; i < count; i++) {
      if (texts) {
        writeLeaf(Integer.toString(i, Character.MAX_RADIX));
      } else {
        out.writeBytes(element);
      }
    }
    out.setInt(countAt, count);
  }

  private void writeLeaf(Object value) {
    if (value instanceof Boolean flag) {
      out.writeBoolean(flag);
    } else if (value instanceof Enum<?> constant) {
      out.writeByte(constant.ordinal());
    } else if (value instanceof Integer number) {
      out.writeInt(number);
    } else if (value instanceof Long number) {
      out.writeLong(number);
    } else if (value instanceof String text) {
      writeLeaf(text.getBytes(UTF_8));
    } else if (value instanceof ByteBuf buffer) {
      writeLeaf(ByteBufUtil.getBytes(buffer));
    } else if (value instanceof byte[] bytes) {
      out.writeInt(bytes.length).writeBytes(bytes);
    } else {
      out.writeInt(Array.getLength(value));
      for (int i = 0; i < Array.getLength(value); i++) {
        writeLeaf(Array.get(value, i));
      }
    }
  }
}
