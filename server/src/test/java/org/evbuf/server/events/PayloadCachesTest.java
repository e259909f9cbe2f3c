package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A full node owns many groups, and serves each one's payloads from its heap. */
class PayloadCachesTest extends GroupFixture {
  @Test
  void allGroupsShareOneBoundAndTheLatestKeepTheirs() {
    put(0, 0);
    PayloadCaches caches = new PayloadCaches();
    List<PayloadCache> all = new ArrayList<>();
    byte[] value = new byte[4_000_000];
    for (int group = 1; group <= 24; group++) {
      Payloads payloads = new EventMachine(group, store.segments(), () -> 0).payloads();
      all.add(payloads.cache);
      payloads.cache.put(event(0), 0, value);
      caches.onFilled(payloads);
    }

    assertThat(all.subList(0, 16)).allMatch(cache -> cache.get(event(0), 0) == null);
    assertThat(all.subList(16, 24)).allMatch(cache -> cache.get(event(0), 0) != null);
  }

  @Test
  void smallPayloadsCountForTheHeapThatTheyTake() {
    put(0, 0);
    PayloadCache cache = machine.payloads().cache;
    for (int subdetector = 0; subdetector < 200_000; subdetector++) {
      cache.put(event(0), subdetector, new byte[1]);
    }

    assertThat(cache.get(event(0), 0)).isNull();
    assertThat(cache.get(event(0), 199_999)).isNotNull();
  }
}
