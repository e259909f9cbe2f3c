package org.evbuf.gateway.drivers;

import java.io.IOException;
import org.evbuf.client.EvbufClient;

/** Drives the client's puts for {@code WriterScenariosTest}, which describes its commands. */
public final class WriterDriver {
  private WriterDriver() {}

  public static void main(String[] arguments) throws IOException {
    long run = Long.parseLong(arguments[0]);
    try (EvbufClient client = EvbufClient.connect(Drivers.options())) {
      Drivers.forEachCommand(
          words -> {
            long event = Long.parseLong(words[1]);
            client.put(
                run,
                event,
                0,
                new byte[Integer.parseInt(words[2])],
                result -> System.out.println("outcome " + event + " " + result.answer()));
          });
    }
  }
}
