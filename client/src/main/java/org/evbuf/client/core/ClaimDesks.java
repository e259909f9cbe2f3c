package org.evbuf.client.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;

/** A desk for each queue and choice of runs that the client is using. Only the loop may call it. */
final class ClaimDesks {
  private record Key(Queue queue, Optional<Runs> runs) {}

  private final Map<Key, ClaimDesk> desks = new LinkedHashMap<>();
  private final Function<Key, ClaimDesk> create;

  ClaimDesks(Context context, Peers peers, Directory directory, Leases leases, long worker) {
    create = key -> new ClaimDesk(key.queue, key.runs, context, peers, directory, leases, worker);
    peers.onChange(() -> desks.values().forEach(ClaimDesk::wake));
  }

  ClaimDesk of(Queue queue, Optional<Runs> runs) {
    Key key = new Key(queue, runs);
    ClaimDesk desk = desks.get(key);
    if (desk == null) {
      desks.values().removeIf(ClaimDesk::unused);
      desk = create.apply(key);
      desks.put(key, desk);
    }
    return desk;
  }

  void close() {
    List.copyOf(desks.values()).forEach(ClaimDesk::close);
  }
}
