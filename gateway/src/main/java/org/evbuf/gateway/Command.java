package org.evbuf.gateway;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One command as it was received.
 *
 * @param verb null if it is unknown, or the command is refused
 * @param digests by their place among the words, a put's values for which there was no memory
 * @param bytes what it holds of the gateway's memory, to be returned once it is answered
 * @param refusal if not null, it was read past and not kept, and this is its answer
 */
record Command(
    @Nullable Verb verb,
    List<byte[]> words,
    Map<Integer, Digest> digests,
    long bytes,
    @Nullable Result refusal) {
  /** Enough of a value to tell whether it is saved already. */
  record Digest(int length, long hash) {}

  Verb.Overlap overlap() {
    return verb == null ? Verb.Overlap.NONE : verb.overlap();
  }
}
