package org.evbuf.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Lists fragments, one a line, as {@code scan} and {@code read} do. */
final class FragmentListing {
  @Option(
      names = "--subdetectors",
      paramLabel = "LIST",
      converter = Values.Subdetectors.class,
      description = "Only these subdetectors, such as 0-3,7.")
  List<Values.Numbers> subdetectors = List.of();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Also write each fragment to DIR/RUN-EVENT-SUBDETECTOR.bin.")
  @Nullable Path folder;

  @Option(names = "--values", description = "With --json, include the bytes, in base64.")
  boolean values;

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Row(
      long run,
      BigInteger event,
      @Nullable String type,
      int subdetector,
      int bytes,
      byte @Nullable [] base64) {
    static Row of(long run, Fragment fragment, boolean withValue) {
      return of(run, "", fragment, withValue);
    }

    static Row of(long run, String type, Fragment fragment, boolean withValue) {
      return new Row(
          run,
          Values.unsigned(fragment.event()),
          type.isEmpty() ? null : type,
          fragment.subdetector(),
          fragment.value().length,
          withValue ? fragment.value() : null);
    }
  }

  Selection selection() {
    return subdetectors.isEmpty()
        ? Selection.ALL
        : Selection.of(
            Values.Numbers.union(subdetectors).stream().mapToInt(Integer::intValue).toArray());
  }

  void print(Output output, long run, List<Fragment> fragments) throws IOException {
    print(output, run, "", fragments);
  }

  /** With the trigger type of their event, unless that is empty. */
  void print(Output output, long run, String type, List<Fragment> fragments) throws IOException {
    if (folder != null) {
      Files.createDirectories(folder);
    }
    for (Fragment fragment : fragments) {
      Row row = Row.of(run, type, fragment, values);
      if (folder != null) {
        String name = "%d-%s-%d.bin".formatted(run, row.event, row.subdetector);
        Files.write(folder.resolve(name), fragment.value());
      }
      output.print(
          "run %d event %s subdetector %d bytes %d"
                  .formatted(run, row.event, row.subdetector, row.bytes)
              + (type.isEmpty() ? "" : " type " + type),
          row);
    }
  }
}
