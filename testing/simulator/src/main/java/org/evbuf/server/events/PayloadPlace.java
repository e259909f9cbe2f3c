package org.evbuf.server.events;

import java.util.function.Consumer;
import org.evbuf.protocol.FragmentTable;

/**
 * Where on its disk a replica keeps one fragment's bytes. It shares the server's package to read
 * the index directly, and not through the code under test.
 */
public record PayloadPlace(long run, long event, int subdetector, long position, int length) {
  /** Gives each payload that a state points to. */
  public static void eachIn(EventMachine machine, Consumer<PayloadPlace> action) {
    machine.index.forEachHeld(
        event -> {
          for (int subdetector = 0; subdetector < event.subdetectors; subdetector++) {
            if (event.hasCopy(subdetector)) {
              action.accept(
                  new PayloadPlace(
                      event.run.number,
                      event.number,
                      subdetector,
                      event.stores(subdetector)
                          ? event.position(subdetector)
                          : event.damagedPosition(subdetector),
                      event.length(subdetector)));
            }
          }
        });
  }

  /** Gives each payload of an entry that has yet to be applied. */
  public static void eachIn(byte[] encoded, long valuesPosition, Consumer<PayloadPlace> action) {
    Command command = Stamped.commandOf(encoded);
    if (command instanceof Command.Put put) {
      FragmentTable rows = put.rows();
      long position = valuesPosition;
      for (int row = 0; row < rows.count(); position += rows.length(row++)) {
        action.accept(
            new PayloadPlace(
                put.run(), rows.event(row), rows.subdetector(row), position, rows.length(row)));
      }
    }
  }
}
