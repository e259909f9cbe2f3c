package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.AnnotatedElement;
import java.util.List;

/** The layout of a {@link Packed} list. */
record PackedLayout<T>(Layout plain, Packer<T> packer) implements Layout {
  /** The plain layout is all of it, unless the component is packed. */
  static Layout around(Layout plain, AnnotatedElement component)
      throws ReflectiveOperationException {
    Packed packed = component.getAnnotation(Packed.class);
    if (packed == null) {
      return plain;
    }
    Packer<?> packer = packed.value().getConstructor().newInstance();
    return new PackedLayout<>(plain, packer);
  }

  @Override
  public int size(Object value) {
    return Integer.BYTES + pack(value).length;
  }

  @Override
  public void write(ByteBuf out, Object value, Splicer splicer) {
    byte[] bytes = pack(value);
    out.writeInt(~bytes.length).writeBytes(bytes);
  }

  @SuppressWarnings("unchecked")
  private byte[] pack(Object value) {
    return packer.pack((List<T>) value);
  }

  @Override
  public Object blank() {
    return List.of();
  }

  @Override
  public Object read(ByteBuf in) {
    if (in.getInt(in.readerIndex()) >= 0) {
      return plain.read(in);
    }
    ByteBuf packed = in.readSlice(~in.readInt());
    byte[] bytes = new byte[packed.readableBytes()];
    packed.readBytes(bytes);
    return packer.unpack(bytes);
  }
}
