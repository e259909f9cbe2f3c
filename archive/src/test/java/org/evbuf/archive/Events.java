package org.evbuf.archive;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.StoredEvent;
import org.evbuf.protocol.StoredEvent.Condition;

/** Events of run 7 that no cluster has held. */
final class Events {
  private static final int[] NONE = {};

  private Events() {}

  static Grant whole(long event, int subdetectors) {
    return grant(event, subdetectors, subdetectors);
  }

  private static Grant grant(long event, int subdetectors, int present) {
    return grant(event, subdetectors, present, Optional.empty());
  }

  static Grant grant(long event, int subdetectors, int present, Optional<Decision> decision) {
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
        decision,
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

  static Batch.Key key(String stream) {
    return new Batch.Key(7, Provenance.NO_IDENTITY, stream);
  }

  /** Of event 1 alone. */
  static Batch batch(String stream) {
    return batch(key(stream));
  }

  static Batch batch(Batch.Key key) {
    Batch batch = new Batch(key, 0);
    batch.add(event(whole(1, 1), List.of(new Fragment(1, 0, new byte[1]))));
    return batch;
  }

  /** An unconfirmed event on a node's disk, with one condition for each subdetector. */
  static StoredEvent stored(long event, String value, Condition... conditions) {
    return new StoredEvent() {
      @Override
      public Grant grant() {
        return whole(event, conditions.length);
      }

      @Override
      public Progress progress() {
        return Progress.UNFILTERED;
      }

      @Override
      public boolean unconfirmed() {
        return true;
      }

      @Override
      public int[] saved() {
        return IntStream.range(0, conditions.length).toArray();
      }

      @Override
      public long payloadBytes() {
        return IntStream.of(saved()).mapToLong(each -> read(each).value().length).sum();
      }

      @Override
      public Copy read(int subdetector) {
        Condition condition = conditions[subdetector];
        return new Copy(
            condition,
            (condition == Condition.LACKING ? "" : value).getBytes(StandardCharsets.UTF_8));
      }
    };
  }

  /** Stores one file of whole events, with a byte in each fragment. */
  static Path store(Path out, String stream, LongStream numbers, int subdetectors)
      throws IOException {
    return store(out, stream, numbers, subdetectors, subdetectors);
  }

  /** The same, with the fragments of only the first {@code present} subdetectors. */
  static Path store(Path out, String stream, LongStream numbers, int subdetectors, int present)
      throws IOException {
    Batch batch = new Batch(key(stream), 0);
    numbers.forEach(
        number ->
            batch.add(
                event(
                    grant(number, subdetectors, present),
                    IntStream.range(0, present)
                        .mapToObj(subdetector -> new Fragment(number, subdetector, new byte[1]))
                        .toList())));
    return new ArchiveFolder(marked(out)).store(batch);
  }

  /** Makes it an archive's folder, unless it has a marker. */
  static Path marked(Path folder) throws IOException {
    if (!VolumeMarker.isIn(folder)) {
      new Marking(folder).forATrial();
    }
    return folder;
  }
}
