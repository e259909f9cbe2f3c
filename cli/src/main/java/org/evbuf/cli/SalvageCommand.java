package org.evbuf.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.cli.Losses.Loss;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "salvage",
    description = "Give up on nodes that are gone for good, and save what their groups have left.")
final class SalvageCommand extends ClientCommand {

  @Option(
      names = "--group",
      paramLabel = "LIST",
      converter = Values.Groups.class,
      description = "Only these groups; 0 is the controller. Default: all without a majority.")
  List<Values.Numbers> groupLists = List.of();

  @Option(names = "--yes", description = "Don't ask for confirmation.")
  boolean confirmed;

  private List<Integer> groups() {
    return Values.Numbers.union(groupLists);
  }

  @Override
  int run(EvbufClient client) throws IOException {
    Admin admin = client.admin();
    List<Loss> losses = survey(admin);
    for (int group : groups()) {
      if (losses.stream().noneMatch(loss -> loss.group() == group)) {
        throw new Failure("group " + group + " has a majority, or doesn't exist");
      }
    }
    if (losses.isEmpty()) {
      output.print("every group has a majority: nothing to salvage", Map.of("salvaged", losses));
      return Exit.OK;
    }
    System.err.println(warning(losses));
    if (!confirmed) {
      Confirmation.require("salvage");
      if (!survey(admin).equals(losses)) {
        throw new Failure("the cluster changed meanwhile, so nothing was done. Look again");
      }
    }
    for (Loss loss : losses) {
      admin.salvage(loss.heir(), loss.group()).join();
    }
    output.print(
        "salvaged " + Values.count(losses.size(), "group") + "; repair now restores their copies",
        Map.of("salvaged", losses));
    return Exit.OK;
  }

  /** Asks every node itself, as the controller may be among the lost. */
  private List<Loss> survey(Admin admin) {
    ClusterMap map = admin.map().join();
    List<NodeReport> answers =
        map.nodes().stream()
            .map(ClusterMap.Node::address)
            .distinct()
            .map(
                address ->
                    admin
                        .describe(address)
                        .thenApply(Optional::of)
                        .exceptionally(SalvageCommand::silence))
            .toList()
            .stream()
            .flatMap(answer -> answer.join().stream())
            .filter(report -> report.clusterId() == map.clusterId())
            .toList();
    if (answers.isEmpty()) {
      throw new Failure("no node of the cluster answers at the address that it has in the map");
    }
    return Losses.find(map, answers).stream()
        .filter(loss -> groups().isEmpty() || groups().contains(loss.group()))
        .toList();
  }

  /** A node that denies us is not gone. */
  private static Optional<NodeReport> silence(Throwable failure) {
    EvbufException refusal = EvbufException.of(failure);
    if (refusal.answer().refusesClient()) {
      throw refusal;
    }
    return Optional.empty();
  }

  private static String warning(List<Loss> losses) {
    Table table = new Table("GROUP", "GONE", "CARRIES ON AT", "WITH");
    for (Loss loss : losses) {
      boolean controller = loss.group() == ClusterMap.CONTROLLER;
      table.row(
          loss.group() + (controller ? " (controller)" : ""),
          String.join(",", loss.silent()),
          loss.heir(),
          loss.remains());
    }
    return """
        These groups have no majority:

        %s

        If the nodes that are gone can be started on their disks, do that instead: nothing is lost.
        Salvage makes one replica the whole group. Whatever that replica had not received is LOST:
          - fragments that were acknowledged as SAVED may be missing;
          - events that were deleted or kept may be claimed again;
          - for the controller, the latest changes to runs and nodes may be undone.
        The nodes that are gone must never come back with their disks. Empty those first."""
        .formatted(table);
  }
}
