package org.evbuf.cli;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.PutResult;
import org.evbuf.client.Span;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writing and reading fragments by key. */
final class FragmentCommands {
  private FragmentCommands() {}

  @Command(name = "put", description = "Save a fragment.")
  static final class Put extends ClientCommand {
    @Mixin final Keys.OfFragment key = new Keys.OfFragment();

    @Parameters(
        index = "3",
        paramLabel = "FILE",
        description = "The fragment's bytes, up to 4M; - is standard input.")
    String file = "";

    @Option(
        names = "--type",
        paramLabel = "NAME",
        description = "The event's trigger type, in a run that has types.")
    String type = "";

    @Override
    int run(EvbufClient client) throws IOException {
      PutResult result = client.put(key.run, key.event, key.subdetector, type, read()).join();
      return expect(Answer.SAVED, result.answer(), result.message());
    }

    private byte[] read() throws IOException {
      try (InputStream in = file.equals("-") ? System.in : new FileInputStream(file)) {
        byte[] value = in.readNBytes(Limits.MAX_FRAGMENT_BYTES + 1);
        if (value.length > Limits.MAX_FRAGMENT_BYTES) {
          throw new EvbufException(
              Answer.INVALID,
              "%s is over the limit of %d bytes a fragment"
                  .formatted(file, Limits.MAX_FRAGMENT_BYTES));
        }
        return value;
      }
    }
  }

  @Command(name = "get", description = "Write a fragment's bytes to standard output.")
  static final class Get extends ClientCommand {
    @Mixin final Keys.OfFragment key = new Keys.OfFragment();

    @Override
    int run(EvbufClient client) throws IOException {
      Optional<byte[]> value = client.get(key.run, key.event, key.subdetector).join();
      if (value.isEmpty()) {
        return nothing("no such fragment: it was never saved, or its event was deleted");
      }
      if (output.json) {
        Fragment fragment = new Fragment(key.event, key.subdetector, value.get());
        output.print("", FragmentListing.Row.of(key.run, fragment, true));
      } else {
        System.out.write(value.get());
        Output.checkWritten();
      }
      return Exit.OK;
    }
  }

  @Command(name = "scan", description = "List the fragments of a span of events, in key order.")
  static final class Scan extends ClientCommand {
    @Mixin final Keys.OfSpan span = new Keys.OfSpan();
    @Mixin final FragmentListing listing = new FragmentListing();

    @Override
    int run(EvbufClient client) throws IOException {
      span.check();
      var scan = client.scan(span.run, Span.ofEvents(span.first, span.last), listing.selection());
      for (List<Fragment> page = scan.next().join(); !page.isEmpty(); page = scan.next().join()) {
        listing.print(output, span.run, page);
      }
      return Exit.OK;
    }
  }

  @Command(
      name = "mark-incomplete",
      description = "Make a span's half-built events claimable as they are.")
  static final class MarkIncomplete extends ClientCommand {
    @Mixin final Keys.OfSpan span = new Keys.OfSpan();

    @Override
    int run(EvbufClient client) {
      span.check();
      long marked = client.admin().markIncomplete(span.run, span.first, span.last).join();
      output.print("marked " + Values.count(marked, "event"), Map.of("marked", marked));
      return Exit.OK;
    }
  }
}
