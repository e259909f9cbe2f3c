package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/**
 * The layout of a component at a level before its {@link Since}.
 *
 * @param present its layout at the level that added it
 */
record AbsentLayout(Layout present, String name, Since since, int level) implements Layout {
  static AbsentLayout of(RecordComponent component, Layout present, int level) {
    String name = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
    return new AbsentLayout(present, name, component.getAnnotation(Since.class), level);
  }

  @Override
  public int size(Object value) {
    if (!since.droppable() && !Arrays.equals(bytesOf(value), bytesOf(blank()))) {
      throw new LevelException(name, since.value(), level);
    }
    return 0;
  }

  /** Values are compared so, since a record's equality doesn't look into its arrays. */
  private byte[] bytesOf(Object value) {
    byte[] bytes = new byte[present.size(value)];
    present.write(Unpooled.wrappedBuffer(bytes).clear(), value, Splicer.COPYING);
    return bytes;
  }

  @Override
  public void write(ByteBuf out, Object value, Splicer splicer) {
    size(value);
  }

  @Override
  public Object read(ByteBuf in) {
    return blank();
  }

  @Override
  public Object blank() {
    return present.blank();
  }
}
