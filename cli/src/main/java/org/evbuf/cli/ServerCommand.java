package org.evbuf.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.DurableFiles;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.HeldDataFile;
import org.evbuf.server.node.NodeOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "server",
    description = {
      "Run the nodes that suit this machine, in one zone, until it is stopped.",
      "The first start fixes the drives, the nodes and the capacity. Node i takes each port + i."
    })
final class ServerCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "Where it notes its set-up. Without --drive, the data goes there too.")
  Path dir = Path.of("");

  @Option(
      names = "--drive",
      paramLabel = "DIR",
      split = ",",
      description = "A folder on each drive that is to hold data.")
  List<Path> drives = List.of();

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Default: one for each core, as the memory allows, and as many on each drive.")
  @Nullable Integer nodes;

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      converter = Values.Size.class,
      description =
          "Disk space of all its nodes together, taken at once. Default, with --drive: 90%% of the drives, as the memory allows.")
  @Nullable Long capacityBytes;

  @Mixin final NodeNetwork network = new NodeNetwork();

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeOptions first = network.optionsOf(dir, NodeOptions.AS_ON_DISK).checked();
    try (FileChannel lock = openLock()) {
      if (lock.tryLock() == null) {
        throw new Failure("a server is running in " + dir + " already");
      }
      ServerLayout layout = layout();
      Output.note(
          "this server has %s of %s on %s, in zone %s"
              .formatted(
                  Values.count(layout.nodes(), "node"),
                  Values.size(layout.nodeBytes()),
                  Values.count(layout.drives().size(), "drive"),
                  first.zone()));
      return supervise(layout, first);
    }
  }

  /** Whoever can read the file can lock it, and so keep the server from starting. */
  private FileChannel openLock() throws IOException {
    return FileChannel.open(
        Files.createDirectories(dir).resolve("server.lock"),
        Set.of(CREATE, WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  ServerLayout layout() throws IOException {
    SetupFile file = new SetupFile(dir, "server");
    Optional<ServerLayout> noted = file.read(ServerLayout.class);
    List<String> named =
        (drives.isEmpty() ? List.of(dir) : drives)
            .stream()
                .map(drive -> drive.toAbsolutePath().normalize().toString())
                .distinct()
                .toList();
    ServerLayout layout = noted.isPresent() ? noted.get() : firstLayout(named);
    file.checkSame(
        "--drive",
        drives.isEmpty() ? null : named,
        layout.drives(),
        list -> String.join(",", list));
    file.checkSame("--nodes", nodes, layout.nodes(), String::valueOf);
    if (noted.isEmpty()) {
      NodeCapacities.forget(dir);
    }
    checkCapacity(file, layout);
    network.checkPorts(layout.nodes());
    if (noted.isEmpty()) {
      for (Path folder : layout.folders()) {
        DurableFiles.syncNames(Files.createDirectories(folder));
      }
      file.write(layout);
    }
    return layout;
  }

  /**
   * It may be that of the first start, or what resizes have made of it. It is compared as it is
   * printed, since files are rounded to blocks. While a drive is absent, nothing shows it wrong.
   */
  private void checkCapacity(SetupFile file, ServerLayout layout) throws IOException {
    if (capacityBytes == null
        || Values.size(capacityBytes).equals(Values.size(layout.capacityBytes()))
        || !layout.folders().stream().map(DataFolder::fileIn).allMatch(Files::exists)) {
      return;
    }
    long presentBytes = presentBytes(layout);
    if (capacityBytes < layout.capacityBytes() || capacityBytes > presentBytes) {
      file.checkSame(
          "--capacity", Values.size(capacityBytes), Values.size(presentBytes), size -> size);
    }
  }

  private long presentBytes(ServerLayout layout) throws IOException {
    long bytes = 0;
    for (Path folder : layout.folders()) {
      bytes += new NodeCapacities(dir, layout.nodeBytes()).bytesOf(folder);
    }
    return bytes;
  }

  private ServerLayout firstLayout(List<String> named) throws IOException {
    Optional<ServerLayout> found = ServerLayout.foundOn(named);
    if (found.isPresent()) {
      return found.get();
    } else if (drives.isEmpty() && capacityBytes == null) {
      throw new IllegalArgumentException("a new server needs --drive or --capacity");
    }
    return Hardware.ofThisMachine(named).layOut(nodes, capacityBytes);
  }

  /** A server that was killed has left its nodes running, with nobody to read their logs. */
  private static void stopOrphans(List<Path> folders) throws InterruptedException {
    Collection<ProcessHandle> running = NodeProcesses.running(folders).values();
    List<ProcessHandle> keepers = NodeProcesses.keepers(folders);
    Optional<ProcessHandle> server =
        Stream.concat(running.stream(), keepers.stream())
            .flatMap(node -> NodeProcesses.serverOf(node).stream())
            .findAny();
    if (server.isPresent()) {
      throw new Failure(
          "a server is running on these drives already, as process " + server.get().pid());
    }
    List<ProcessHandle> orphans =
        running.stream().filter(NodeProcesses::isManaged).distinct().toList();
    awaitRescues(Stream.concat(orphans.stream(), keepers.stream()).toList());
    NodeProcesses.stop(orphans);
  }

  /** Only an operator may end a process that keeps a deleted file. No node starts in its place. */
  private static void awaitRescues(List<ProcessHandle> left) throws InterruptedException {
    Set<String> said = new HashSet<>();
    for (List<String> due = rescuesFrom(left); !due.isEmpty(); due = rescuesFrom(left)) {
      for (String advice : due) {
        if (said.add(advice)) {
          LOG.error("This server starts no node while a deleted file is kept. {}", advice);
        }
      }
      TimeUnit.SECONDS.sleep(1);
    }
  }

  private static List<String> rescuesFrom(List<ProcessHandle> processes) {
    return processes.stream()
        .filter(ProcessHandle::isAlive)
        .flatMap(process -> HeldDataFile.rescuesFrom(process).stream())
        .toList();
  }

  private int supervise(ServerLayout layout, NodeOptions first) throws InterruptedException {
    List<Path> folders = layout.folders();
    stopOrphans(folders);
    Supervisor supervisor =
        new Supervisor(
            new NodeStarter(
                new NodeCapacities(dir, layout.nodeBytes()),
                layout.nodes(),
                first.credentials().tls()));
    IntFunction<Supervisor.Member> member =
        node ->
            new Supervisor.Member(
                Addresses.plusPorts(first.advertise(), node),
                new NodeStarter.Spec(
                    folders.get(node), network.argumentsOf(node, layout.nodes(), first)));
    for (List<Integer> process : layout.processes(Runtime.getRuntime().availableProcessors())) {
      supervisor.keepRunning(process.stream().map(member::apply).toList());
    }
    return supervisor.awaitStop();
  }
}
