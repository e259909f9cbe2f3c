package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.Checksum;
import org.evbuf.protocol.FragmentTable;

/**
 * Names a payload by its fragment and its content, since two logs may differ on a value.
 *
 * @param fingerprint none if it comes from a bare table, or from before format 14
 */
public record PayloadKey(
    long run, long event, int subdetector, int length, Checksum checksum, long fingerprint) {
  /** The event is held. */
  static PayloadKey of(Event event, int subdetector) {
    return new PayloadKey(
        event.run.number,
        event.number,
        subdetector,
        event.savedLength(subdetector),
        event.checksum(subdetector),
        event.fingerprint(subdetector));
  }

  /** Whether the event has this very fragment, or had it as it was deleted. */
  boolean isOf(Event held) {
    return subdetector < held.subdetectors
        && switch (held.compare(subdetector, length, checksum, fingerprint)) {
          case SAME, SAME_HASH -> true;
          case SAME_LENGTH, OTHER -> false;
        };
  }

  /** Equal to the same payload's key from any other source, and at any level. */
  public PayloadKey commonPart() {
    Checksum common = Checksum.ofHash(checksum.commonBits());
    return new PayloadKey(run, event, subdetector, length, common, FragmentTable.NO_FINGERPRINT);
  }

  public static List<PayloadKey> ofRows(long run, FragmentTable rows) {
    return IntStream.range(0, rows.count())
        .mapToObj(
            row ->
                new PayloadKey(
                    run,
                    rows.event(row),
                    rows.subdetector(row),
                    rows.length(row),
                    rows.checksum(row),
                    rows.fingerprint(row)))
        .toList();
  }

  /** What a log entry puts, in the order of its values. */
  public static List<PayloadKey> ofEntry(byte[] command) {
    return command.length > 0 && Stamped.commandOf(command) instanceof Command.Put put
        ? ofRows(put.run(), put.rows())
        : List.of();
  }

  public static byte[] table(Collection<PayloadKey> keys) {
    byte[] table = new byte[keys.size() * FragmentTable.ROW_BYTES];
    ByteBuf rows = Unpooled.wrappedBuffer(table).clear();
    keys.forEach(
        key -> FragmentTable.addRow(rows, key.event, key.subdetector, key.length, key.checksum));
    return table;
  }
}
