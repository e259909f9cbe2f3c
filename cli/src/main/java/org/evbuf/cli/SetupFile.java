package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.evbuf.protocol.net.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * What later starts must know of a set-up, as JSON.
 *
 * @param subject what was set up in the folder, which also names the file
 */
record SetupFile(Path folder, String subject) {
  Path path() {
    return folder.resolve(subject + ".json");
  }

  <T> Optional<T> read(Class<T> type) throws IOException {
    try {
      return Files.exists(path())
          ? Optional.of(Output.Json.MAPPER.readValue(path().toFile(), type))
          : Optional.empty();
    } catch (JacksonException e) {
      throw new Failure(path() + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  void write(Object setup) throws IOException {
    DurableFiles.write(path(), bytesOf(setup));
  }

  /** So that the owner of that file can read it, even if root writes it. */
  void writeFor(Path servicesFile, Object setup) throws IOException {
    DurableFiles.writeFor(servicesFile, path(), bytesOf(setup));
  }

  private static byte[] bytesOf(Object setup) {
    return (Output.Json.of(setup) + "\n").getBytes(UTF_8);
  }

  /** Refuses an option that was given, and differs from what is fixed. */
  <T> void checkSame(String option, @Nullable T given, T fixed, Function<T, String> text) {
    if (given != null && !given.equals(fixed)) {
      throw new Failure(
          "the %s in %s was made with %s %s, not %s. Leave it out, or use another --dir"
              .formatted(subject, folder, option, text.apply(fixed), text.apply(given)));
    }
  }
}
