package org.evbuf.archive;

import java.net.URI;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Tells a path on this machine from an address, which Linux would take for a folder's name. */
public final class LocalPath {
  /** Such as s3://bucket or user@host:folder. A digit after the colon is a time of day's. */
  private static final Pattern REMOTE = Pattern.compile("[^/]*:(?![0-9])");

  private LocalPath() {}

  /** Reads a path as people type it, also where no shell has expanded its tilde. */
  public static Path parse(String text) {
    if (text.startsWith("file:/")) {
      return Path.of(URI.create(text.replace(" ", "%20")));
    } else if (text.equals("~") || text.startsWith("~/")) {
      return Path.of(System.getProperty("user.home"), text.substring(1));
    }
    check(text);
    return Path.of(text);
  }

  /** Where evbuf keeps what this user's commands remember between starts. */
  public static Path stateFolder() {
    String chosen = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    return parse(chosen.isEmpty() ? "~/.local/state" : chosen).resolve("evbuf");
  }

  /** Java replaces the bytes that it can't decode, which would turn one name into another. */
  static void requireDecoded(String text) {
    if (text.indexOf(0xfffd) >= 0) {
      throw new IllegalArgumentException(
          text + " has bytes that are no letters in this locale: set LC_ALL to one that has them");
    }
  }

  static void check(String text) {
    requireDecoded(text);
    if (REMOTE.matcher(text).lookingAt()) {
      throw new IllegalArgumentException(
          "%s is an address, and evbuf takes only local paths. Mount it, or write ./%s for a local one of that name"
              .formatted(text, text));
    }
  }
}
