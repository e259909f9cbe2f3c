package org.evbuf.archive;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;

/** Events of run 7 that no cluster has held. */
final class Events {
  private static final int[] NONE = {};

  private Events() {}

  static Grant whole(long event, int subdetectors) {
    return grant(event, subdetectors, subdetectors);
  }

  private static Grant grant(long event, int subdetectors, int present) {
    return new Grant(
        7,
        event,
        1,
        1,
        1,
        subdetectors,
        present == subdetectors ? Incomplete.NO : Incomplete.MARKED,
        IntStream.range(present, subdetectors).toArray(),
        NONE,
        false,
        Optional.empty(),
        List.of(),
        false,
        0,
        true,
        0);
  }

  static Event event(Grant grant, List<Fragment> fragments) {
    Object onlyGrant =
        Proxy.newProxyInstance(
            Claim.class.getClassLoader(), new Class<?>[] {Claim.class}, (p, m, a) -> grant);
    return new Event((Claim) onlyGrant, fragments);
  }

  /** Stores one file of whole events, with a byte in each fragment. */
  static Path store(Path out, String stream, LongStream numbers, int subdetectors)
      throws IOException {
    return store(out, stream, numbers, subdetectors, subdetectors);
  }

  /** The same, with the fragments of only the first {@code present} subdetectors. */
  static Path store(Path out, String stream, LongStream numbers, int subdetectors, int present)
      throws IOException {
    Batch batch = new Batch(new Batch.Key(7, stream), 0);
    numbers.forEach(
        number ->
            batch.add(
                event(
                    grant(number, subdetectors, present),
                    IntStream.range(0, present)
                        .mapToObj(subdetector -> new Fragment(number, subdetector, new byte[1]))
                        .toList())));
    return new ArchiveFolder(out).store(batch);
  }
}
