package org.evbuf.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.cli.Losses.Loss;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.NodeSurvey;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "salvage",
    description = "Give up on nodes that are gone for good, and save what their groups have left.")
final class SalvageCommand extends ClientCommand {
  /** By then a node that has just been stopped no longer counts as heard. */
  private static final long JUST_STOPPED_MS = 2_500;

  /** Each order waits for the controller and for a checkpoint, which many can share. */
  private static final int AT_ONCE = 32;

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

  record Refused(int group, Answer answer, String message) {}

  /** {@code shutOut} has the addresses of the nodes that can return only on an empty folder. */
  record Outcome(
      List<Loss> salvaged, List<Refused> refused, List<String> shutOut, List<GapView> gaps) {
    String text() {
      Stream<String> failures =
          refused.stream()
              .map(
                  each ->
                      "group %d %s: %s"
                          .formatted(
                              each.group,
                              each.answer == Answer.UNKNOWN
                                  ? "may or may not have been salvaged"
                                  : "was not salvaged",
                              each.message));
      String done =
          "salvaged "
              + Values.count(salvaged.size(), "group")
              + (salvaged.isEmpty() ? "" : "; repair now restores their copies");
      return Stream.concat(Stream.of(done), failures).collect(Collectors.joining("\n"))
          + (shutOut.isEmpty()
              ? ""
              : "\nshut out, to be dumped and then emptied: " + String.join(", ", shutOut))
          + GapView.text(gaps);
    }

    int exitCode() {
      return refused.stream().anyMatch(each -> each.answer == Answer.UNKNOWN)
          ? Exit.IN_DOUBT
          : refused.isEmpty() ? Exit.OK : Exit.FAILED;
    }
  }

  @Override
  int run(EvbufClient client) throws IOException, InterruptedException {
    Admin admin = client.admin();
    NodeSurvey first = survey(admin);
    Losses found = new Losses(first.map(), first.reports());
    List<Loss> losses = chosen(found);
    if (losses.isEmpty()) {
      output.print(
          "every group has a majority: nothing to salvage",
          new Outcome(List.of(), List.of(), List.of(), List.of()));
      return Exit.OK;
    }
    if (losses.get(0).group() != ClusterMap.CONTROLLER && !found.owned(ClusterMap.CONTROLLER)) {
      throw new Failure(
          "the controller must record a salvage, and has no owner, so nothing was done. See evbuf"
              + " status, or salvage it too: it is group 0");
    }
    List<String> shutOut = found.shutOutBy(losses);
    System.err.println(warning(losses, shutOut));
    if (!confirmed) {
      Confirmation.require("salvage");
    }
    NodeSurvey survey = confirmed ? first : survey(admin);
    Losses last = new Losses(survey.map(), survey.reports());
    if (!chosen(last).equals(losses) || !last.shutOutBy(losses).equals(shutOut)) {
      throw new Failure("the cluster changed meanwhile, so nothing was done. Look again");
    }
    Outcome outcome =
        salvage(
            losses,
            shutOut,
            loss -> admin.salvage(loss.heir(), loss.group(), last.voteless(loss.group()), survey));
    output.print(outcome.text(), outcome);
    if (!outcome.salvaged.isEmpty()) {
      boolean ofController = outcome.salvaged.get(0).group() == ClusterMap.CONTROLLER;
      UnlistedLosses.ofClosedRuns(survey.map()).ifPresent(Output::note);
      if (ofController) {
        Output.note(UnlistedLosses.ofForgottenRuns(survey.map(), admin.survey().join()));
      }
    }
    if (!outcome.refused.isEmpty()) {
      Output.note("run it again, to see what is left to salvage");
    }
    return outcome.exitCode();
  }

  /**
   * The controller comes first, as it must record the others. Each of those is salvaged by itself,
   * so one refusal neither stops nor undoes the rest.
   */
  static Outcome salvage(
      List<Loss> losses, List<String> shutOut, Function<Loss, CompletableFuture<List<Gap>>> order) {
    List<Loss> salvaged = new ArrayList<>();
    List<Refused> refused = new ArrayList<>();
    List<Gap> gaps = new ArrayList<>();
    for (int next = 0; next < losses.size(); ) {
      boolean controller = losses.get(next).group() == ClusterMap.CONTROLLER;
      List<Loss> batch =
          losses.subList(next, Math.min(losses.size(), next + (controller ? 1 : AT_ONCE)));
      List<CompletableFuture<List<Gap>>> answers = batch.stream().map(order).toList();
      for (CompletableFuture<List<Gap>> answer : answers) {
        Loss loss = losses.get(next++);
        try {
          gaps.addAll(answer.join());
          salvaged.add(loss);
        } catch (CompletionException failure) {
          EvbufException refusal = EvbufException.of(failure);
          refused.add(new Refused(loss.group(), refusal.answer(), refusal.detail()));
        }
      }
      if (controller && !refused.isEmpty()) {
        return new Outcome(salvaged, refused, List.of(), List.of());
      }
    }
    return new Outcome(salvaged, refused, shutOut, GapView.of(gaps));
  }

  private List<Loss> chosen(Losses losses) {
    return groups().isEmpty()
        ? losses.all()
        : groups().stream()
            .sorted()
            .map(
                group ->
                    losses
                        .named(group)
                        .orElseThrow(
                            () ->
                                new Failure(
                                    "group " + group + " has a majority, or doesn't exist")))
            .toList();
  }

  /** Any node that runs may have the best copy of a group, so all of them must have answered. */
  private static NodeSurvey survey(Admin admin) throws InterruptedException {
    NodeSurvey survey = admin.survey().join();
    if (!survey.unreached().isEmpty()) {
      Thread.sleep(JUST_STOPPED_MS);
      survey = admin.survey().join();
    }
    survey.requireNoRefusals();
    if (!survey.unreached().isEmpty()) {
      throw new Failure(
          "other nodes hear %s, which doesn't answer here, so nothing was done. Salvage from where it can be reached, or stop it"
              .formatted(String.join(", ", survey.unreached())));
    } else if (survey.reports().isEmpty()) {
      throw new Failure("no node of the cluster answers");
    }
    return survey;
  }

  static String warning(List<Loss> losses, List<String> shutOut) {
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
        Salvage carries on with all that the running replicas have. What none of them has is LOST:
          - fragments that were acknowledged as SAVED may be missing;
          - events that were deleted or kept may be claimed again;
          - for the controller, the latest leave-outs, settings and orders on nodes may be undone.
        Afterwards, close the open runs and open new ones: with stand-ins they may refuse events for good.
        Start none that is gone while it can't reach the others.
        If one of their disks turns up, `evbuf dump` writes its events to archive files."""
            .formatted(table)
        + (losses.get(0).group() == ClusterMap.CONTROLLER ? "\n\n" + shutOutWarning(shutOut) : "");
  }

  private static String shutOutWarning(List<String> shutOut) {
    return """
        Salvaging the controller SHUTS OUT every node that doesn't answer now, for good:
          %s
        So it does any that the survivors have never heard of, and the runs that only those know are LOST.
        Such a node keeps its disk. Dump it, replay the dump, and start it on an empty folder."""
        .formatted(shutOut.isEmpty() ? "none that the survivors know" : String.join(", ", shutOut));
  }
}
