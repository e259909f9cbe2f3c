package org.evbuf.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.evbuf.protocol.ClusterMap;

/**
 * Numbers {@linkplain org.evbuf.protocol.Lineage lineages} so that a client can carry the proof of
 * a salvage, and can't make one up. The high bits of an id are the salvage's second, which orders
 * heirs. The low bits are a seal, which only a node can work out.
 */
public final class LineageSeals {

  private static final int SEAL_BITS = 30;
  private static final String ALGORITHM = "HmacSHA256";

  private final Supplier<List<String>> passwords;

  /** They are the node role's. The first seals, and any verifies. */
  public LineageSeals(Supplier<List<String>> passwords) {
    this.passwords = passwords;
  }

  /** For a salvage of this map at this time. It is above the map's own, whatever the time. */
  long nextId(ClusterMap map, long timeOfDayMs) {
    long second = Math.max((map.lineage().id() >> SEAL_BITS) + 1, timeOfDayMs / 1000);
    return idOf(map.clusterId(), second, passwords.get().get(0));
  }

  boolean isSealed(long clusterId, long id) {
    return passwords.get().stream().anyMatch(each -> idOf(clusterId, id >> SEAL_BITS, each) == id);
  }

  private static long idOf(long clusterId, long second, String password) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(("lineage " + password).getBytes(UTF_8), ALGORITHM));
      byte[] sealed =
          ByteBuffer.allocate(2 * Long.BYTES).putLong(clusterId).putLong(second).array();
      long seal = ByteBuffer.wrap(mac.doFinal(sealed)).getLong() >>> (Long.SIZE - SEAL_BITS);
      return second << SEAL_BITS | seal;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java runtime has " + ALGORITHM, e);
    }
  }
}
