package org.evbuf.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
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
      description = "Their addresses, ids or servers, as `evbuf status` shows them.")
  List<String> words = List.of();

  @Option(names = "--yes", description = "Don't ask for confirmation.")
  boolean confirmed;

  record Lost(List<String> lost) {}

  @Override
  int run(EvbufClient client) throws IOException {
    ClusterMap map = client.admin().map().join();
    List<ClusterMap.Node> nodes =
        NodeNames.of(map, words).stream()
            .map(name -> NodeNames.identities(map, name))
            .map(DeclareLostCommand::meant)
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
    declare(client.admin(), nodes);
    output.print("declared lost: " + names, new Lost(addresses));
    return Exit.OK;
  }

  /**
   * The oldest identity at an address that is still looked for: a newer one has replaced it. An
   * order that is repeated must not go on to that one. If none is, the status may warn of one that
   * was shut out.
   */
  static ClusterMap.Node meant(List<ClusterMap.Node> identities) {
    ClusterMap.Node node =
        identities.stream().reduce((older, newer) -> older.retired() ? newer : older).orElseThrow();
    if (!node.lost() && identities.stream().anyMatch(ClusterMap.Node::lost)) {
      throw new Failure(
          "an earlier disk at %s has been declared lost, so nothing was done. If the node that replaced it is lost too, name it by its id, %s"
              .formatted(node.address(), Values.id(node.id())));
    }
    return node.retired()
        ? identities.stream().filter(ClusterMap.Node::missedSalvage).findFirst().orElse(node)
        : node;
  }

  private void declare(Admin admin, List<ClusterMap.Node> nodes) {
    List<Long> ids = nodes.stream().map(ClusterMap.Node::id).toList();
    try {
      admin.declareLost(ids).join();
    } catch (CompletionException failure) {
      // The order may have let a controller be elected, which listens for a while before it
      // decides.
      EvbufException first = EvbufException.of(failure);
      if (first.answer() == Answer.UNKNOWN) {
        hasDone("the first try may have had its effect");
      } else if (first.answer() != Answer.NO_MAJORITY) {
        throw first;
      }
      admin.declareLost(ids).join();
    }
  }
}
