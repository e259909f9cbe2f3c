package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.FragmentTable;

/** Names a payload by its fragment and its content, since two logs may differ on a value. */
public record PayloadKey(long run, long event, int subdetector, int length, long hash) {
  static PayloadKey of(Event event, int subdetector) {
    return new PayloadKey(
        event.run.number,
        event.number,
        subdetector,
        event.savedLength(subdetector),
        event.hash(subdetector));
  }

  /** Whether the event has this very fragment. */
  boolean isOf(Event held) {
    return subdetector < held.subdetectors && equals(of(held, subdetector));
  }

  public static List<PayloadKey> ofRows(long run, FragmentTable rows) {
    return IntStream.range(0, rows.count())
        .mapToObj(
            row ->
                new PayloadKey(
                    run, rows.event(row), rows.subdetector(row), rows.length(row), rows.hash(row)))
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
        key -> FragmentTable.addRow(rows, key.event, key.subdetector, key.length, key.hash));
    return table;
  }
}
