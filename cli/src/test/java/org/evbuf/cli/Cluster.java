package org.evbuf.cli;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.net.Credentials;

/** A cluster from {@code evbuf cluster start}, in the folder {@code c} of its shell. */
final class Cluster implements AutoCloseable {
  final Shell shell;
  final int port = Ports.freeBlock();
  private final List<Long> pids = new ArrayList<>();
  private final String options;

  Cluster(Path folder, String options) throws IOException, InterruptedException {
    this.shell = new Shell(folder);
    this.options = options;
    start();
  }

  /** Returns how many nodes had to be started. */
  int start() throws IOException, InterruptedException {

    JsonNode started = shell.evbuf(startLine()).ok().json();
    shell.environment.put("EVBUF_CONNECT", started.get("connect").asText());
    pids.clear();
    started.findValues("pid").forEach(pid -> pids.add(pid.asLong()));
    return (int) started.findValues("started").stream().filter(JsonNode::asBoolean).count();
  }

  /** The command gives up waiting, and leaves the nodes running. */
  void startWithoutAMajority() throws IOException, InterruptedException {
    shell.evbuf(startLine() + " --wait 20s").exits(Exit.FAILED, "not ready");
  }

  /** The command fails unless the node answers it first. Either way the nodes are left running. */
  void startWithANodeThatIsShutOut() throws IOException, InterruptedException {
    shell.evbuf(startLine() + " --wait 20s");
  }

  private String startLine() {
    return "cluster start --dir c --capacity 128M --json --port " + port + " " + options;
  }

  Shell.Result evbuf(String line) throws IOException, InterruptedException {
    return shell.evbuf(line);
  }

  String address(int node) {
    return "127.0.0.1:" + (port + node);
  }

  /** With the credentials that its commands use, if any. */
  EvbufClient connect() {
    ClientOptions options = ClientOptions.of(shell.environment.get("EVBUF_CONNECT"));
    String file = shell.environment.get(CredentialsOption.VARIABLE);
    try {
      return EvbufClient.connect(
          file == null ? options : options.withCredentials(Credentials.load(Path.of(file))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** SIGKILL, to all at once. */
  void kill(int... nodes) {
    for (int node : nodes) {
      ProcessHandle.of(pids.get(node)).orElseThrow().destroyForcibly();
    }
    for (int node : nodes) {
      await().until(() -> Ports.isFree(port + node));
    }
  }

  @Override
  public void close() throws IOException {
    try (shell) {
      shell.evbuf("cluster stop --dir c").ok();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
