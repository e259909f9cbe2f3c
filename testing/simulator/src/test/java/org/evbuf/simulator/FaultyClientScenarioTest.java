package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.protocol.WriterNews;
import org.evbuf.protocol.net.Link;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client that has a role's credentials says what is not so. */
@Tag("slow")
class FaultyClientScenarioTest {
  private final Scenario scenario =
      new Scenario(new Simulation(1, Layout.of(3, 2), null), RunSettings.of(1).withRangeWidth(1));
  private final List<SimNode> nodes = scenario.cluster.nodes();
  private int hosts;

  private final class Wire implements Link.Listener {
    final List<Reply> replies = new ArrayList<>();
    final Link link;
    long calls;

    Wire(Role role, SimNode node) {
      link =
          scenario
              .simulation
              .network()
              .addHost("faulty" + hosts++, role)
              .dial(node.host().address(), this);
    }

    void send(long lineage, Request request) {
      link.send(Call.CODEC, new Call(++calls, 0, lineage, "", request));
      link.flush();
    }

    @Override
    public void onFrame(Link from, ByteBuf frame) {
      replies.add(Response.CODEC.decode(frame).reply());
    }

    @Override
    public void onClosed(Link from, Link.Ending ending, String reason) {}
  }

  FaultyClientScenarioTest() {
    scenario.pass(10_000);
    scenario.introduceReadout();
  }

  /** A silent node could be an heir, so the others can't ask it. */
  @ParameterizedTest
  @CsvSource({"OBSERVER, false", "OBSERVER, true", "OPERATOR, true"})
  void aMadeUpSalvageCostsOnlyItsTellerItsCalls(Role role, boolean oneIsSilent) {
    if (oneIsSilent) {
      scenario.simulation.network().isolate(List.of(nodes.get(2).host()));
      scenario.pass(10_000);
    }
    long elections = scenario.electionsWon();
    List<Wire> wires = new ArrayList<>();
    for (long lineage : new long[] {1, 1L << 60, Long.MAX_VALUE}) {
      for (SimNode node : nodes.subList(0, 2)) {
        Wire wire = new Wire(role, node);
        wire.send(lineage, new Request.FetchMap(0));
        wires.add(wire);
      }
      scenario.pass(5_000);
    }

    assertThat(wires)
        .flatMap(wire -> wire.replies)
        .hasSize(6)
        .allMatch(Reply.Busy.class::isInstance);
    LongStream.range(0, 12).forEach(scenario::save);
    assertThat(scenario.electionsWon()).isEqualTo(elections);
  }

  @ParameterizedTest
  @CsvSource({"OBSERVER, 20", "WORKER, 1", "READOUT, 1"})
  void complaintsForMadeUpClientsMoveNoGroup(Role role, int links) {
    assertComplaintsMoveNoGroup(role, links);
  }

  @Test
  @ExpectedToFail("journal/bugs/many-links-pass-for-many-clients.md")
  void norDoThoseOfOneWorkerOnManyLinks() {
    assertComplaintsMoveNoGroup(Role.WORKER, 20);
  }

  private void assertComplaintsMoveNoGroup(Role role, int links) {
    SimNode accused = scenario.ownerOf(0);
    SimNode neighbour = scenario.followersOf(0).get(0);
    List<Wire> wires = LongStream.range(0, links).mapToObj(i -> new Wire(role, neighbour)).toList();
    for (int round = 0; round < 12; round++) {
      for (int client = 0; client < 60; client++) {
        wires
            .get(client % links)
            .send(0, new Request.Hears(accused.host().address(), client, true));
      }
      scenario.pass(500);
    }
    scenario.pass(5_000);

    assertThat(accused.report().replicas()).anyMatch(NodeReport.Replica::owner);
  }

  @Test
  void aFloodOfReportsHoldsUpNoOtherClientsReport() {
    SimNode controller =
        nodes.stream()
            .filter(
                node ->
                    node.report().replicas().stream()
                        .anyMatch(each -> each.group() == ClusterMap.CONTROLLER && each.owner()))
            .findFirst()
            .orElseThrow();
    RunSummary.UnclosedWriter shown = new RunSummary.UnclosedWriter("writer", Optional.empty());
    List<WriterNews> writers =
        LongStream.rangeClosed(1, WriterNews.MAX_PER_REPORT)
            .mapToObj(writer -> WriterNews.closed(Scenario.RUN, writer, 1).connectedAs(shown))
            .toList();
    Wire flood = new Wire(Role.READOUT, controller);
    for (int sequence = 1; sequence <= 200; sequence++) {
      flood.send(
          0, new Request.ReportRefusals(new RefusalReport(107, sequence, List.of()), writers));
    }
    scenario.pass(500);
    RefusalCounts five = new RefusalCounts(5, 0, 0, 0, 0);
    RefusalReport report =
        new RefusalReport(108, 1, List.of(new RefusalReport.OfRun(Scenario.RUN, five)));
    new Wire(Role.READOUT, controller).send(0, new Request.ReportRefusals(report, List.of()));
    scenario.pass(1_000);

    assertThat(flood.replies).hasSize(200);
    assertThat(scenario.await(scenario.worker.unchecked().admin().summary(Scenario.RUN)).refused())
        .isEqualTo(five);
  }
}
