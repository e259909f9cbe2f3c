package org.evbuf.cli;

import java.util.List;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.monitor.ClusterReadouts;
import org.evbuf.monitor.Readout;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "readouts",
    description = "Show each readout's rate, last event, lag and refusals, the worst first.")
final class ReadoutsCommand extends ClientCommand {
  @Mixin final Keys.OfRun key = new Keys.OfRun();

  record Listed(List<Readout> readouts, List<String> unanswered) {}

  @Override
  int run(EvbufClient client) {
    ClusterMap map = client.admin().map().join();
    if (map.run(key.run).isEmpty()) {
      throw new EvbufException(Answer.INVALID, "run " + key.run + " has not been opened");
    }
    List<String> nodes =
        map.nodes().stream().filter(node -> !node.retired()).map(ClusterMap.Node::address).toList();
    ClusterReadouts all =
        ClusterReadouts.gather(nodes, node -> client.admin().readouts(node, List.of(key.run)))
            .join();
    List<Readout> readouts = all.ofRun(key.run);
    Table table = new Table(Readout.HEADINGS.toArray(String[]::new));
    readouts.forEach(readout -> table.row(readout.cells().toArray()));
    output.print(
        readouts.isEmpty() ? "no node knows of a readout of this run" : table,
        new Listed(readouts, all.unanswered()));
    if (!all.unanswered().isEmpty()) {
      Output.note(
          "the figures lack the share of nodes that didn't answer: "
              + String.join(", ", all.unanswered()));
    }
    return Exit.OK;
  }
}
