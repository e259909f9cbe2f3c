package org.evbuf.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/** Asks before a command gives data up. */
final class Confirmation {
  private Confirmation() {}

  /** Fails unless the user types this word. */
  static void require(String word) throws IOException {
    System.err.print("Type '" + word + "' to go on: ");
    System.err.flush();
    String line =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
    if (line == null || !line.strip().equals(word)) {
      throw new Failure("not confirmed, so nothing was done");
    }
  }
}
