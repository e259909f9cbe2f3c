package org.evbuf.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.evbuf.protocol.Ledger;
import org.evbuf.server.inspect.DiskInspection;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.StoreSizes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "inspect", description = "Check and list a stopped node's data, changing nothing.")
final class InspectCommand implements Callable<Integer> {
  @Mixin final StoppedNode node = new StoppedNode();
  @Mixin final Output output = new Output();

  /** An {@link DiskInspection}, with the identities spelled as {@code evbuf status} spells them. */
  record Found(
      boolean intact,
      String damage,
      String node,
      String cluster,
      int formatVersion,
      long capacityBytes,
      List<DiskInspection.Replica> replicas) {}

  @Override
  public Integer call() throws IOException {
    Found found = node.read(InspectCommand::inspect);
    output.print(text(found), found);
    return found.intact ? Exit.OK : Exit.FAILED;
  }

  private static Found inspect(Disk disk, StoreSizes sizes) {
    DiskInspection inspection = DiskInspection.of(disk, sizes);
    String damage = damageOf(inspection);
    return new Found(
        damage.isEmpty(),
        damage,
        Values.id(inspection.nodeId()),
        Values.id(inspection.clusterId()),
        inspection.formatVersion(),
        disk.sizeBytes(),
        inspection.replicas());
  }

  private static String damageOf(DiskInspection inspection) {
    long fragments =
        inspection.replicas().stream().mapToLong(DiskInspection.Replica::damagedFragments).sum();
    return fragments == 0
        ? inspection.damage()
        : "wrong bytes in " + Values.count(fragments, "fragment");
  }

  private static String setAside(Found found) {
    return found.replicas.stream().anyMatch(DiskInspection.Replica::setAside)
        ? "SET ASIDE: some replicas are kept until `evbuf dump --release` has saved their events.\n"
        : "";
  }

  private static String text(Found found) {
    Table groups =
        new Table("GROUP", "TERM", "APPLIED", "LAST", "STORED", "LACKING", "DAMAGED", "CONTENTS");
    Map<Long, Ledger> ledgers = new TreeMap<>();
    for (DiskInspection.Replica replica : found.replicas) {
      groups.row(
          replica.group(),
          replica.setAside() ? "set aside" : replica.term(),
          replica.appliedIndex(),
          replica.lastIndex(),
          Values.size(replica.storedBytes()),
          Values.size(replica.lackingBytes()),
          replica.damagedFragments(),
          replica.contents());
      replica.runs().forEach((run, ledger) -> ledgers.merge(run, ledger, Ledger::plus));
    }
    Table runs = new Table("RUN", "FILLING", "READY", "CLAIMED", "KEPT", "QUARANTINED");
    ledgers.forEach(
        (run, events) ->
            runs.row(
                run,
                events.filling(),
                events.ready(),
                events.claimed(),
                events.kept(),
                events.quarantined()));
    long lackingBytes =
        found.replicas.stream().mapToLong(DiskInspection.Replica::lackingBytes).sum();
    String lacking =
        lackingBytes == 0
            ? ""
            : "LACKING: %s of payload is only on other nodes. Once started, the node fetches it.\n"
                .formatted(Values.size(lackingBytes));
    return "node %s of cluster %s, format %d, capacity %s\n\n%s\n\n%s\n\n%s%s"
        .formatted(
            found.node,
            found.cluster,
            found.formatVersion,
            Values.size(found.capacityBytes),
            groups,
            runs,
            lacking + setAside(found),
            found.intact
                ? "INTACT: every stored fragment matches its hash."
                : "DAMAGED: "
                    + found.damage
                    + ". Once started, the node repairs from its peers. If they are lost, first save its events with `evbuf dump`.");
  }
}
