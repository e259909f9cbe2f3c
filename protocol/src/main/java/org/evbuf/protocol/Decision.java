package org.evbuf.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The streams and the result that a filter gave when it kept an event.
 *
 * @param stream its streams with commas between them, or empty
 * @param result the filter's own bytes, up to {@link Limits#MAX_RESULT_BYTES}, or empty
 */
public record Decision(String stream, byte[] result) {
  public static final byte[] NO_RESULT = {};

  /** The heap that an array or a string takes besides its contents, at most. */
  private static final int OVERHEAD_BYTES = 48;

  /** No {@link #extraBytes} are more. A stream's name has up to 64 characters, and a comma. */
  public static final int MAX_EXTRA_BYTES =
      Limits.MAX_RESULT_BYTES + 65 * Limits.MAX_STREAMS + 2 * OVERHEAD_BYTES;

  /** Nothing for a keep that named no stream and gave no result. */
  public static Optional<Decision> of(String stream, byte[] result) {
    return stream.isEmpty() && result.length == 0
        ? Optional.empty()
        : Optional.of(new Decision(stream, result));
  }

  /**
   * The extra memory that a keep's streams and result take. A single stream costs nothing, because
   * events share its name.
   */
  public static int extraBytes(String stream, byte[] result) {
    return (stream.indexOf(',') < 0 ? 0 : stream.length() + OVERHEAD_BYTES)
        + (result.length == 0 ? 0 : result.length + OVERHEAD_BYTES);
  }

  /** Each once, in the order that the keep named them. */
  public List<String> streams() {
    return stream.isEmpty() ? List.of() : Arrays.stream(stream.split(",", -1)).distinct().toList();
  }

  /** A result is sent later, and perhaps again, when its filter has long reused the array. */
  public static byte[] copyOf(byte[] result) {
    return result.length == 0 ? NO_RESULT : result.clone();
  }
}
