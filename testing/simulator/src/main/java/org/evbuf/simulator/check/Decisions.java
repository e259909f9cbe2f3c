package org.evbuf.simulator.check;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.PartialStream;
import org.evbuf.simulator.world.SeededRandom;

/**
 * What a simulated filter says in a keep. The token decides it, so a grant shows which keep won.
 */
public final class Decisions {
  /** The stream of every kept span. */
  public static final String SPAN = "span";

  private Decisions() {}

  public static Decision of(long token) {
    int choice = Math.floorMod(HashCommon.murmurHash3(token), 6);
    byte[] result = new byte[choice / 2 * 100];
    new SplittableRandom(token).nextBytes(result);
    return new Decision(choice % 2 == 0 ? "physics" : "HLT.Mu20,express", result);
  }

  /** As a rule none. Otherwise each stream needs all subdetectors, one or none. */
  public static List<PartialStream> drawPartialStreams(SeededRandom random, int subdetectors) {
    List<PartialStream> streams = new ArrayList<>();
    for (String name :
        random.chance(0.3) ? List.of("physics", "HLT.Mu20", "express") : List.<String>of()) {
      int needed = random.between(-1, subdetectors);
      if (needed < subdetectors) {
        streams.add(new PartialStream(name, needed < 0 ? "none" : String.valueOf(needed)));
      }
    }
    return streams;
  }

  static boolean carries(Grant grant, long keepToken) {
    Decision decision = of(keepToken);
    return grant.stream().replace("," + SPAN, "").equals(decision.stream())
        && Arrays.equals(grant.result(), decision.result());
  }
}
