package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * Writes, front to back, an HDF5 file whose root group holds scalar attributes and contiguous
 * datasets of unsigned integers. It holds none of their data. The structures are those of the HDF5
 * File Format Specification, which HDF5 1.8 and later read:
 *
 * <pre>superblock | data | its object header | data | ... | the root's object header</pre>
 */
final class Hdf5Writer {
  private static final byte[] SIGNATURE = {(byte) 0x89, 'H', 'D', 'F', '\r', '\n', 0x1a, '\n'};
  private static final int SUPERBLOCK_BYTES = 48;
  private static final long NO_ADDRESS = -1;

  // The types of header messages.
  private static final int DATASPACE = 0x01;
  private static final int LINK_INFO = 0x02;
  private static final int DATATYPE = 0x03;
  private static final int FILL_VALUE = 0x05;
  private static final int LINK = 0x06;
  private static final int LAYOUT = 0x08;
  private static final int GROUP_INFO = 0x0a;
  private static final int ATTRIBUTE = 0x0c;
  private static final int ATTRIBUTE_INFO = 0x15;

  /** The library's defaults. With an undefined fill value, h5repack couldn't compress a dataset. */
  private static final int ALLOCATE_LATE_AND_FILL_IF_SET = 0x0a;

  private static final int CONTIGUOUS = 1;

  /** Each dataset has this attribute, with the CRC-32 of its bytes. */
  static final String DATASET_CHECK = "crc32";

  private final Draft draft;
  private final CRC32 datasetCrc = new CRC32();
  private final OutputStream out;
  private final ByteBuf rootMessages = Unpooled.buffer();
  private long position;
  private long datasetStart;

  /** The draft must be empty, and stays the caller's to sync and close. */
  Hdf5Writer(Draft draft) throws IOException {
    this.draft = draft;
    out = new BufferedOutputStream(draft, 1 << 20);
    draft.skipHead(SUPERBLOCK_BYTES);
    position = SUPERBLOCK_BYTES;
    datasetStart = position;
    add(rootMessages, LINK_INFO, allInHeader());
    add(rootMessages, ATTRIBUTE_INFO, allInHeader());
    add(rootMessages, GROUP_INFO, bytes(0, 0));
  }

  /** Says of links or attributes that there is no heap or index of them. */
  private static ByteBuf allInHeader() {
    return bytes(0, 0).writeLongLE(NO_ADDRESS).writeLongLE(NO_ADDRESS);
  }

  void intAttribute(String name, int value, boolean signed) {
    attribute(rootMessages, name, integerType(Integer.BYTES, signed), bytes().writeIntLE(value));
  }

  void textAttribute(String name, String ascii) {
    ByteBuf value = terminated(ascii);
    attribute(rootMessages, name, bytes(0x13, 0, 0, 0).writeIntLE(value.readableBytes()), value);
  }

  /** Adds to the dataset that the next {@link #endDataset} names. Integers are little-endian. */
  void write(byte[] data) throws IOException {
    out.write(data);
    datasetCrc.update(data);
    position += data.length;
  }

  void endDataset(String name, int elementBytes, long... dimensions) throws IOException {
    long size = position - datasetStart;
    if (size != Arrays.stream(dimensions).reduce(elementBytes, Math::multiplyExact)) {
      throw new IllegalStateException("the dataset " + name + " doesn't have its stated size");
    }
    ByteBuf messages = bytes();
    add(messages, DATASPACE, dataspace(dimensions));
    add(messages, DATATYPE, integerType(elementBytes, false));
    add(messages, FILL_VALUE, bytes(3, ALLOCATE_LATE_AND_FILL_IF_SET));
    add(messages, LAYOUT, bytes(3, CONTIGUOUS).writeLongLE(datasetStart).writeLongLE(size));
    add(messages, ATTRIBUTE_INFO, allInHeader());
    ByteBuf crc = bytes().writeIntLE((int) datasetCrc.getValue());
    attribute(messages, DATASET_CHECK, integerType(Integer.BYTES, false), crc);
    ByteBuf link = bytes(1, 0, name.length()).writeBytes(name.getBytes(US_ASCII));
    add(rootMessages, LINK, link.writeLongLE(position));
    writeObjectHeader(messages);
    datasetCrc.reset();
    datasetStart = position;
  }

  void finish() throws IOException {
    long root = position;
    writeObjectHeader(rootMessages);
    out.flush();
    // Version 2, with addresses and lengths of 8 bytes, from a base of 0, and no extension.
    ByteBuf superblock = bytes().writeBytes(SIGNATURE).writeBytes(bytes(2, 8, 8, 0));
    superblock.writeLongLE(0).writeLongLE(NO_ADDRESS).writeLongLE(position).writeLongLE(root);
    draft.writeHead(withChecksum(superblock));
  }

  private static void attribute(ByteBuf messages, String name, ByteBuf type, ByteBuf value) {
    ByteBuf space = dataspace();
    ByteBuf message = bytes(3, 0).writeShortLE(name.length() + 1);
    message.writeShortLE(type.readableBytes()).writeShortLE(space.readableBytes());
    message.writeByte(0).writeBytes(terminated(name)); // The name is in ASCII.
    add(messages, ATTRIBUTE, message.writeBytes(type).writeBytes(space).writeBytes(value));
  }

  private void writeObjectHeader(ByteBuf messages) throws IOException {
    // Version 2, with its size in 4 bytes.
    ByteBuf header = bytes('O', 'H', 'D', 'R', 2, 2).writeIntLE(messages.readableBytes());
    write(withChecksum(header.writeBytes(messages)));
  }

  private static void add(ByteBuf messages, int type, ByteBuf message) {
    messages.writeByte(type).writeShortLE(message.readableBytes()).writeByte(0).writeBytes(message);
  }

  /** Scalar if there are no dimensions. */
  private static ByteBuf dataspace(long... dimensions) {
    ByteBuf space = bytes(2, dimensions.length, 0, dimensions.length == 0 ? 0 : 1);
    Arrays.stream(dimensions).forEach(space::writeLongLE);
    return space;
  }

  private static ByteBuf integerType(int size, boolean signed) {
    return bytes(0x10, signed ? 0x08 : 0, 0, 0)
        .writeIntLE(size)
        .writeShortLE(0)
        .writeShortLE(size * Byte.SIZE);
  }

  private static ByteBuf terminated(String ascii) {
    return bytes().writeBytes(ascii.getBytes(US_ASCII)).writeByte(0);
  }

  private static ByteBuf bytes(int... first) {
    ByteBuf bytes = Unpooled.buffer();
    Arrays.stream(first).forEach(bytes::writeByte);
    return bytes;
  }

  private static byte[] withChecksum(ByteBuf bytes) {
    return ByteBufUtil.getBytes(bytes.writeIntLE(Lookup3.hash(ByteBufUtil.getBytes(bytes))));
  }
}
