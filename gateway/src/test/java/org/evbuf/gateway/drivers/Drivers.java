package org.evbuf.gateway.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.net.Credentials;

/** What the Java drivers share. */
final class Drivers {
  private Drivers() {}

  static ClientOptions options() throws IOException {
    ClientOptions options = ClientOptions.of(System.getenv("EVBUF_CONNECT"));
    String credentials = System.getenv("EVBUF_CREDENTIALS");
    return credentials == null
        ? options
        : options.withCredentials(Credentials.load(Path.of(credentials)));
  }

  /** Gives the words of each line of the input, until that ends. */
  static void forEachCommand(Consumer<String[]> obey) {
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> obey.accept(line.split(" ")));
  }
}
