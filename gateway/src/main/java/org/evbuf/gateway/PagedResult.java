package org.evbuf.gateway;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/**
 * A reply that carries events, which may be larger than the gateway's memory. The connection calls
 * {@link #writeTo} and {@link #fetch} in turn, at the client's pace, until it is complete.
 */
final class PagedResult implements Result {
  /** What comes before an event's map of fragments, and then that map. */
  record Section(Result heading, int count, EventFragments fragments) {}

  private final ArrayDeque<Section> sections;
  private final Runnable onUndelivered;
  private @Nullable Result opening;
  private boolean insideSection;
  private int unwritten;
  private @Nullable EvbufException failure;

  PagedResult(Result opening, List<Section> sections, Runnable onUndelivered) {
    this.opening = opening;
    this.sections = new ArrayDeque<>(sections);
    this.onUndelivered = onUndelivered;
  }

  boolean isComplete() {
    return sections.isEmpty();
  }

  /**
   * Writes as far as the fragments at hand go.
   *
   * @throws EvbufException if the rest can't be had. The connection must then close: an error in
   *     the place of a fragment could be taken for its bytes.
   */
  @Override
  public void writeTo(RespWriter out) {
    if (failure != null) {
      throw failure;
    }
    if (opening != null) {
      opening.writeTo(out);
      opening = null;
    }
    for (; !isComplete(); sections.remove()) {
      Section section = sections.element();
      if (!insideSection) {
        section.heading().writeTo(out);
        out.map(section.count());
        unwritten = section.count();
      }
      unwritten -= section.fragments().writeHeld(out);
      insideSection = section.fragments().hasMore();
      if (insideSection ? unwritten <= 0 : unwritten != 0) {
        throw new EvbufException(Answer.DAMAGED, "an event's fragments differ from their count");
      } else if (insideSection) {
        return;
      }
    }
  }

  /** The caller has taken {@link EventFragments#PAGE_BYTES} for it. The future never fails. */
  CompletableFuture<Result> fetch() {
    return sections
        .element()
        .fragments()
        .fetch()
        .handle(
            (done, unreadable) -> {
              failure = unreadable == null ? null : EvbufException.of(unreadable);
              return this;
            });
  }

  @Override
  public void undelivered() {
    sections.forEach(section -> section.fragments().discard());
    // If sending has begun, the event's size may be what killed the worker. So it is released,
    // which counts against it, and not given back.
    if (opening != null) {
      onUndelivered.run();
    }
  }
}
