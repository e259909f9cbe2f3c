package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.evbuf.archive.Dump;
import org.evbuf.archive.Volumes;
import org.evbuf.server.config.DumpReceipt;
import org.evbuf.server.events.StoredEvents;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.DumpReceiptFile;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.StoreSizes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "dump",
    description = "Write a stopped node's events and verdicts as archive files.")
final class DumpCommand implements Callable<Integer> {
  @Mixin final StoppedNode node = new StoppedNode();

  @Option(names = "--out", paramLabel = "FOLDER", required = true, description = "Where they go.")
  Path out = Path.of("");

  @Option(
      names = "--release",
      description = "Then read them back, and let the node free what it has set aside or dropped.")
  boolean release;

  @Option(
      names = "--accept-damage",
      description =
          "Release them even if some fragments read wrong. The files have those as they were read.")
  boolean acceptDamage;

  @Mixin final Output output = new Output();

  private final DumpAccount account = new DumpAccount();
  private final List<String> unread = new ArrayList<>();
  private DumpReceipt receipt = DumpReceipt.NONE;

  /** {@code unread} says which parts of the disk were too damaged to be listed. */
  record Dumped(
      boolean intact,
      boolean released,
      String node,
      int files,
      List<DumpAccount.Run> runs,
      DroppedDump.Counts dropped,
      List<String> unread) {}

  @Override
  public Integer call() throws IOException {
    if (acceptDamage && !release) {
      throw new IllegalArgumentException("--accept-damage goes with --release");
    } else if (Volumes.realPath(out).startsWith(Volumes.realPath(node.dir))) {
      throw new IllegalArgumentException(
          "--out must lie outside the data folder, or the dump would be wiped with it");
    }
    Dumped dumped = node.rescue(this::dump);
    output.print(text(dumped), dumped);
    return dumped.intact || dumped.released ? Exit.OK : Exit.FAILED;
  }

  private Dumped dump(Disk disk, StoreSizes sizes) throws IOException {
    if (disk.sizeBytes() > Files.size(DataFolder.fileIn(node.dir))) {
      unread.add("the data file has lost its end");
    }
    StoredGroups stored = new StoredGroups(disk, sizes);
    Dump dump = new Dump(out);
    DroppedDump dropped = new DroppedDump(out);
    if (!stored.damage().isEmpty()) {
      unread.add(stored.damage());
    }
    for (int group : stored.groups()) {
      try {
        dumpGroup(stored, group, dump, dropped);
      } catch (IOException e) {
        throw new Failure(
            "the dump in " + out + " is unfinished, and nothing is released: " + e, e);
      }
    }
    boolean intact =
        unread.isEmpty() && account.damagedFragments() + dropped.damagedFragments() == 0;
    boolean released = release && unread.isEmpty() && (intact || acceptDamage);
    if (released) {
      dump.readBack();
      dropped.readBack();
      DumpReceiptFile.write(node.dir, receipt);
    }
    return new Dumped(
        intact,
        released,
        Values.id(stored.nodeId()),
        dump.files() + dropped.files(),
        account.runs(),
        dropped.counts(receipt),
        unread);
  }

  private void dumpGroup(StoredGroups stored, int number, Dump dump, DroppedDump dropped)
      throws IOException {
    StoredGroups.Group group = stored.read(number);
    if (!group.damage().isEmpty() && !unread.contains(group.damage())) {
      unread.add("group " + number + ": " + group.damage());
    }
    String name = "node-%s-group-%d".formatted(Values.id(stored.nodeId()), number);
    if (group.events().isPresent()) {
      StoredEvents events = group.events().get();
      dump.add(events.held());
      dump.addAccount(name, lines -> account.add(events, lines));
    }
    if (group.dropped().isPresent()) {
      dropped.add(name, group.dropped().get());
    }
    receipt = receipt.plus(group.receipt());
  }

  private String text(Dumped dumped) {
    Table runs =
        new Table(
            "RUN", "FILLING", "UNFILTERED", "KEPT", "UNCONFIRMED", "PAYLOAD", "LACKING", "DAMAGED");
    for (DumpAccount.Run run : dumped.runs) {
      runs.row(
          run.run(),
          run.filling(),
          run.unfiltered(),
          run.kept(),
          run.unconfirmed(),
          Values.size(run.bytes()),
          run.lackingFragments(),
          run.damagedFragments());
    }
    return "dumped node %s to %s in %s\n\n%s\n\n%s"
        .formatted(
            dumped.node,
            Values.count(dumped.files, "file"),
            out,
            runs,
            String.join("\n", findings(dumped)));
  }

  private List<String> findings(Dumped dumped) {
    List<String> lines = new ArrayList<>();
    lines.add(
        out.resolve("account")
            + " lists the finished events, and each lacking or damaged fragment.");
    long lacking = dumped.runs.stream().mapToLong(DumpAccount.Run::lackingFragments).sum();
    if (lacking > 0) {
      lines.add(
          "LACKING: it had yet to fetch %s, which other nodes may have."
              .formatted(Values.count(lacking, "fragment")));
    }
    if (dumped.dropped.fragments() + dumped.dropped.keeps() > 0) {
      lines.add(
          "DROPPED: %s has %s and %s that it dropped at failovers. The cluster may have them too."
              .formatted(
                  out.resolve(DroppedDump.FOLDER),
                  Values.count(dumped.dropped.fragments(), "fragment"),
                  Values.count(dumped.dropped.keeps(), "keep")));
    }
    if (dumped.dropped.freed() > 0) {
      lines.add(
          "FREED: it could not keep %,d of the puts and keeps that it dropped."
              .formatted(dumped.dropped.freed()));
    }
    long damaged = account.damagedFragments() + dumped.dropped.damagedFragments();
    if (damaged > 0) {
      lines.add(
          "DAMAGED: wrong bytes in %s, which other nodes may have."
              .formatted(Values.count(damaged, "fragment")));
    }
    unread.forEach(
        damage -> lines.add("INCOMPLETE: " + damage + ". Events may be absent, and unlisted."));
    if (dumped.intact) {
      lines.add("INTACT: every stored fragment matches its hash.");
    }
    if (dumped.released && receipt.equals(DumpReceipt.NONE)) {
      lines.add("No replica is set aside, so there is none to release.");
    } else if (dumped.released) {
      lines.add("RELEASED: at its next start, the node frees what it has set aside or dropped.");
    } else if (release) {
      lines.add(
          unread.isEmpty()
              ? "NOT RELEASED: a read error may pass. Try again, or add --accept-damage."
              : "NOT RELEASED.");
    }
    return lines;
  }
}
