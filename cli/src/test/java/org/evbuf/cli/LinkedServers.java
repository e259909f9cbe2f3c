package org.evbuf.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.client.EvbufClient;

/**
 * A cluster of servers, each started through a link of its own to a release, and started again as
 * the unit has systemd do. The first has two nodes.
 */
final class LinkedServers implements AutoCloseable {
  static final int COUNT = 3;

  final Shell shell;
  final int port = Ports.freeBlock();
  private final Path folder;
  private final String seeds =
      IntStream.range(0, COUNT).mapToObj(this::address).collect(joining(","));
  private final List<Shell.Job> started = new ArrayList<>();

  LinkedServers(Path folder) {
    this.folder = folder;
    shell = new Shell(folder);
    shell.environment.put("EVBUF_CONNECT", seeds);
  }

  void form() throws IOException, InterruptedException {
    install(Shell.installation(), 0, 1, 2);
    for (int server = 0; server < COUNT; server++) {
      started.add(start(server));
    }
    shell.evbuf("cluster init --wait 2m --nodes " + (COUNT + 1)).ok();
    // A new cluster has its release's lower level, which the next one may lack.
    shell.evbuf("cluster finalize").ok();
  }

  void install(Path release, int... servers) throws IOException {
    for (int server : servers) {
      Files.move(
          Files.createSymbolicLink(folder.resolve("link"), release),
          folder.resolve("opt" + server),
          ATOMIC_MOVE);
    }
  }

  Shell.Job start(int server) throws IOException {
    int nodes = server == 0 ? 2 : 1;
    String line =
        "opt%1$d/bin/evbuf server --dir s%1$d --zone s%1$d --nodes %2$d --capacity %3$dM --listen %4$s --seeds %5$s"
            .formatted(server, nodes, 128 * nodes, address(server), seeds);
    String loop = "while %s; [ $? = %d ]; do :; done".formatted(line, Exit.RESTART);
    return shell.start(List.of("sh", "-c", loop), new byte[0]);
  }

  /** As by a power cut, but for the page cache. */
  void kill(int server) throws InterruptedException {
    Process loop = started.get(server).process();
    List<ProcessHandle> below = loop.descendants().toList();
    loop.destroyForcibly().waitFor();
    below.forEach(ProcessHandle::destroyForcibly);
    await().until(() -> Ports.isFree(port + 2 * server));
  }

  void startAgain(int server) throws IOException {
    started.set(server, start(server));
  }

  String address(int server) {
    return "127.0.0.1:" + (port + 2 * server);
  }

  EvbufClient connect() {
    return EvbufClient.connect(seeds);
  }

  @Override
  public void close() {
    shell.close();
  }
}
