package org.evbuf.archive;

import com.dynatrace.hash4j.hashing.HashStream64;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.protocol.Checksum;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Grant;
import org.jspecify.annotations.Nullable;

/**
 * A claimed event. Of a very large one only the first page is held, and the rest is read as it is
 * written.
 */
final class Event implements Row {
  private final Claim claim;
  private final Damage damage;
  private final FragmentPage held;
  private final @Nullable IntFunction<FragmentPage> pageFrom;
  private final AtomicLong payloadBytes = new AtomicLong();
  private final AtomicInteger pagesAwaited = new AtomicInteger();
  private volatile long lastReadNanos = System.nanoTime();
  private volatile OptionalLong contentHash = OptionalLong.empty();
  private Optional<BlockFiles.Block> block = Optional.empty();
  private Description description = Description.NONE;
  private final List<Batch.Key> files;
  private int filesEnded;
  private int filesStored;

  /**
   * An event with all its fragments at hand.
   *
   * @throws IllegalArgumentException if some are unaccounted for
   */
  Event(Claim claim, List<Fragment> fragments) {
    this(claim, Damage.NONE, fragments);
  }

  /** Likewise, with all that can be read. */
  Event(Claim claim, Damage damage, List<Fragment> fragments) {
    this(claim, damage, new FragmentPage(fragments, false), null);
    checkWhole(fragments.size());
  }

  /** {@code pageFrom} waits for a page after those that are held. */
  Event(
      Claim claim, Damage damage, FragmentPage held, @Nullable IntFunction<FragmentPage> pageFrom) {
    this.claim = claim;
    this.damage = damage;
    this.held = held;
    this.pageFrom = pageFrom;
    files =
        damage.exists()
            ? List.of(Batch.Key.ofDamaged(claim.grant()))
            : Batch.Key.allOf(claim.grant());
    payloadBytes.set(bytesOf(held.fragments()));
  }

  Claim claim() {
    return claim;
  }

  @Override
  public Grant grant() {
    return claim.grant();
  }

  Damage damage() {
    return damage;
  }

  boolean isGiant() {
    return held.more();
  }

  /** The same giant, with none of its pages held. */
  Event unread() {
    Event bare = new Event(claim, damage, new FragmentPage(List.of(), true), pageFrom);
    bare.setBlock(block);
    bare.setDescription(description);
    return bare;
  }

  /** When its latest page came. Any thread may ask. */
  long lastReadNanos() {
    return lastReadNanos;
  }

  /** Any thread may ask. */
  boolean awaitsPage() {
    return pagesAwaited.get() > 0;
  }

  void setBlock(Optional<BlockFiles.Block> its) {
    block = its;
  }

  void setDescription(Description its) {
    description = its;
  }

  @Override
  public Description description() {
    return description;
  }

  /** Nothing if its run has no blocks, or it is damaged, as no manifest may count it then. */
  Optional<BlockFiles.Block> block() {
    return damage.exists() ? Optional.empty() : block;
  }

  /** The streams that must have it before it is deleted. */
  List<Batch.Key> files() {
    return files;
  }

  /** One of its files is durable, or has failed. Returns whether that was the last. */
  synchronized boolean onFileEnded(boolean stored) {
    filesStored += stored ? 1 : 0;
    return ++filesEnded == files.size();
  }

  synchronized boolean isInAllFiles() {
    return filesStored == files.size();
  }

  /** A hash of its fragments and its result. It reads them, unless it has been written. */
  long contentHash() throws IOException {
    if (contentHash.isEmpty()) {
      writeTo((subdetector, state, value) -> {});
    }
    return contentHash.orElseThrow();
  }

  @Override
  public void writeTo(Sink sink) throws IOException {
    try {
      int count = 0;
      int next = 0;
      long bytes = 0;
      HashStream64 hash = FragmentHasher.stream();
      CRC32C crc = new CRC32C();
      hash.putInt(grant().subdetectors()).putByteArray(grant().result());
      crc.update(grant().result());
      for (FragmentPage page = held; page != null; page = after(page)) {
        for (Fragment fragment : page.fragments()) {
          markDamage(sink, next, fragment.subdetector());
          next = fragment.subdetector() + 1;
          sink.accept(fragment.subdetector(), Hdf5Layout.PRESENT, fragment.value());
          hash.putInt(fragment.subdetector()).putByteArray(fragment.value());
          crc.update(fragment.value());
          count++;
        }
        bytes += bytesOf(page.fragments());
        payloadBytes.accumulateAndGet(bytes, Math::max);
      }
      markDamage(sink, next, grant().subdetectors());
      checkWhole(count);
      contentHash = OptionalLong.of(Checksum.of(hash.getAsLong(), (int) crc.getValue()).bits());
    } catch (CompletionException | IllegalArgumentException | EvbufException failure) {
      String number = Long.toUnsignedString(grant().event());
      throw new PartialFailure("can't read event " + number + ": " + failure.getMessage(), failure);
    }
  }

  private void markDamage(Sink sink, int from, int to) throws IOException {
    for (int subdetector = from; subdetector < to; subdetector++) {
      if (damage.subdetectors().get(subdetector)) {
        sink.accept(subdetector, Hdf5Layout.LACKING, new byte[0]);
      }
    }
  }

  /** For a very large event, only what has been read so far. Any thread may ask. */
  @Override
  public long payloadBytes() {
    return payloadBytes.get();
  }

  private @Nullable FragmentPage after(FragmentPage page) {
    if (pageFrom == null || !page.more()) {
      return null;
    }
    pagesAwaited.incrementAndGet();
    try {
      return pageFrom.apply(page.fragments().isEmpty() ? 0 : page.nextSubdetector());
    } finally {
      lastReadNanos = System.nanoTime();
      pagesAwaited.decrementAndGet();
    }
  }

  /** The event is deleted once the file is durable, so the file must account for all of it. */
  private void checkWhole(int fragments) {
    Grant grant = claim.grant();
    int accounted =
        fragments
            + damage.subdetectors().cardinality()
            + grant.missing().length
            + grant.leftOut().length
            + grant.freed().length;
    int expected =
        grant
            .triggerType()
            .map(type -> type.subdetectors().cardinality())
            .orElse(grant.subdetectors());
    if (accounted != expected) {
      throw new IllegalArgumentException(
          "only " + accounted + " of its " + expected + " subdetectors are known");
    }
  }

  static long bytesOf(List<Fragment> fragments) {
    return fragments.stream().mapToLong(fragment -> fragment.value().length).sum();
  }
}
