package org.evbuf.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.Packer;

/** The stored form of a list of any numbers, most of which are small. A zero takes one bit. */
public final class SmallNumbers implements Packer<Long> {
  @Override
  public byte[] pack(List<Long> numbers) {
    BitWriter out = new BitWriter().writeSmall(numbers.size());
    numbers.forEach(out::writeLong);
    return out.toBytes();
  }

  @Override
  public List<Long> unpack(byte[] bytes) {
    BitReader in = new BitReader(bytes, 0);
    return Stream.generate(in::readLong).limit(in.readUpTo(Integer.MAX_VALUE)).toList();
  }
}
