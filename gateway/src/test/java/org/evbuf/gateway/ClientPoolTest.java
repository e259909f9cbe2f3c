package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.client.ClusterFollower;
import org.junit.jupiter.api.Test;

class ClientPoolTest {
  @Test
  void programsAreSpreadOutAndEachKeepsItsClientUntilItsLastConnectionEnds() {
    try (ClientPool pool = new ClientPool(2, () -> new Script().client())) {
      ClusterFollower first = pool.join("a");
      ClusterFollower second = pool.join("b");
      assertThat(pool.join("b")).isSameAs(second).isNotSameAs(first);
      pool.leave("a");
      pool.leave("b");
      assertThat(pool.join("b")).isSameAs(second);
      assertThat(pool.join("c")).isSameAs(first);
      pool.leave("b");
      pool.leave("b");
      assertThat(pool.join("d")).isSameAs(second);
    }
  }
}
