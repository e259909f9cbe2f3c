package org.evbuf.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.UncheckedIOException;
import picocli.CommandLine.Option;

/** Results go to standard output, as text or JSON. Everything else goes to standard error. */
final class Output {
  @Option(names = "--json", description = "Print JSON instead of text.")
  boolean json;

  /** Apart, so that only a command that prints JSON pays for starting Jackson. */
  static final class Json {
    static final ObjectMapper MAPPER =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private Json() {}

    static String of(Object value) {
      try {
        return MAPPER.writeValueAsString(value);
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  void print(Object text, Object value) {
    System.out.println(json ? Json.of(value) : text);
    checkWritten();
  }

  /** {@code System.out} hides a full disk or a closed pipe unless it is asked. */
  static void checkWritten() {
    if (System.out.checkError()) {
      throw new Failure("can't write to standard output");
    }
  }

  static void note(String message) {
    System.err.println("evbuf: " + message);
  }
}
