package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;

class FormedAnewScenarioTest {
  private final Simulation simulation = new Simulation(1, Layout.of(4, 1), null);
  private final Cluster cluster = simulation.cluster();

  private final SimNode former;
  private final long clusterId;

  /** The third seed comes back with its disk of the former cluster. */
  FormedAnewScenarioTest() {
    simulation.form();
    simulation.timeline().runFor(60_000);
    former = cluster.nodes().get(2);
    former.kill();
    SimDisk.Backup formerDisk = former.disk().backUp();
    simulation.formAnew();
    simulation.awaitFullCopies();
    clusterId = cluster.nodes().get(0).map().clusterId();
    former.kill();
    former.disk().restore(formerDisk);
    former.start();
    simulation.timeline().runFor(1_000);
    assertThat(former.report().clusterId()).isNotIn(0L, clusterId);
  }

  @Test
  void aDamagedDiskOfTheFormerClusterIsNotEmptied() {
    long id = former.report().id();
    former.kill();
    former.disk().failReadsOf(Scenario.bytes(cluster.nodes().get(0).host().address()));

    former.start();
    assertThat(former.report().mapVersion()).as("its map is unreadable").isZero();
    simulation.timeline().runFor(20_000);

    assertThat(former.report().id()).as("its identity").isEqualTo(id);
  }

  @Test
  void aTieEndsOnceTheFormerClustersSeedIsStopped() {
    cluster.nodes().get(1).kill();
    cluster.addNodes(1);
    simulation.timeline().runFor(5_000);
    assertThat(cluster.nodes().get(4).map().clusterId()).isZero();

    former.kill();
    simulation.timeline().runFor(5_000);
    assertThat(cluster.nodes().get(4).map().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void anEmptyNodeJoinsMostOfItsSeedsThoughAFormerClusterAnswersFirst() {
    simulation.network().lag(cluster.nodes().get(0).host(), 50);
    simulation.network().lag(cluster.nodes().get(1).host(), 50);
    cluster.addNodes(1);
    simulation.timeline().runFor(5_000);
    assertThat(cluster.nodes().get(4).map().clusterId()).isEqualTo(clusterId);
  }
}
