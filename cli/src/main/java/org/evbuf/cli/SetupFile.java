package org.evbuf.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a first start has fixed, as JSON.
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
    Path draft = Path.of(path() + ".new");
    Files.writeString(draft, Output.Json.of(setup) + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, path(), StandardCopyOption.ATOMIC_MOVE);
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
