package org.evbuf.cli;

import java.io.IOException;
import java.util.List;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare-lost",
    description = "Declare dead nodes lost for good, which ends every wait for them at once.")
final class DeclareLostCommand extends ClientCommand {
  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      description = "Their addresses or ids, as `evbuf status` shows them.")
  List<String> words = List.of();

  @Option(names = "--yes", description = "Don't ask for confirmation.")
  boolean confirmed;

  record Lost(List<String> lost) {}

  @Override
  int run(EvbufClient client) throws IOException {
    ClusterMap map = client.admin().map().join();
    List<ClusterMap.Node> nodes =
        NodeNames.of(words).stream()
            .map(name -> NodeNames.identities(map, name))
            .map(identities -> identities.get(identities.size() - 1))
            .toList();
    List<String> addresses = nodes.stream().map(ClusterMap.Node::address).toList();
    String names = String.join(", ", addresses);
    if (!confirmed) {
      Output.note(
          names
              + " will never take part again, except on an empty folder. This can't be undone."
              + " If another disk was rolled back, what only the lost had is given up.");
      Confirmation.require("lost");
    }
    client.admin().declareLost(nodes.stream().map(ClusterMap.Node::id).toList()).join();
    output.print("declared lost: " + names, new Lost(addresses));
    return Exit.OK;
  }
}
