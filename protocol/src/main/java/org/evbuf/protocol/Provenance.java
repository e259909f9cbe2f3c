package org.evbuf.protocol;

import java.util.HexFormat;
import java.util.Optional;

/**
 * Where a run's events come from. A number can't say that, since a new cluster or a salvaged one
 * may open it again.
 *
 * @param identity random, and never changed; {@link #NO_IDENTITY} if 0.16.0 or earlier opened the
 *     run
 * @param replayed the one run whose files may be replayed into this one, once a replay has begun
 */
public record Provenance(long identity, Optional<Source> replayed) {
  public static final long NO_IDENTITY = 0;
  public static final Provenance UNKNOWN = of(NO_IDENTITY);

  private static final String NO_NAME = "none";

  /** A run, as its files name it. */
  public record Source(long run, long identity) {
    @Override
    public String toString() {
      return "run " + run + " (identity " + nameOf(identity) + ")";
    }
  }

  public static Provenance of(long identity) {
    return new Provenance(identity, Optional.empty());
  }

  public Provenance replaying(Source source) {
    return new Provenance(identity, Optional.of(source));
  }

  /** An identity as files and people have it: 16 hexadecimal digits, or {@code none}. */
  public static String nameOf(long identity) {
    return identity == NO_IDENTITY ? NO_NAME : HexFormat.of().toHexDigits(identity);
  }

  /**
   * The reverse of {@link #nameOf}.
   *
   * @throws IllegalArgumentException if it is no such name
   */
  public static long identityNamed(String name) {
    String digits = name.strip();
    if (digits.equalsIgnoreCase(NO_NAME)) {
      return NO_IDENTITY;
    } else if (!digits.matches("\\p{XDigit}{16}")) {
      throw new IllegalArgumentException(
          "'%s' is no identity of a run, which is 16 hexadecimal digits or `none`".formatted(name));
    }
    return HexFormat.fromHexDigitsToLong(digits);
  }
}
