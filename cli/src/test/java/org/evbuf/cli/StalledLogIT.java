package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nobody reads the log. */
class StalledLogIT {
  private static final String INTO_A_FULL_PIPE =
      """
      mkfifo pipe$$ && exec 3<>pipe$$
      dd if=/dev/zero of=pipe$$ oflag=nonblock bs=512
      exec "$@" >&3 2>&3
      """;

  @TempDir Path folder;
  private final int port = Ports.freeBlock();

  private static Process stalled(Shell shell, String line) throws Exception {
    List<String> command = new ArrayList<>(List.of("sh", "-c", INTO_A_FULL_PIPE, "sh"));
    command.add(Shell.installation().resolve("bin/evbuf").toString());
    command.addAll(List.of(line.split(" ")));
    return shell.start(command, new byte[0]).process();
  }

  private static int statusOf(int port, String path) throws IOException {
    var http =
        (HttpURLConnection) URI.create("http://127.0.0.1:" + port + path).toURL().openConnection();
    http.setReadTimeout(5_000);
    return http.getResponseCode();
  }

  @Test
  void everyServiceStartsServesAndStops() throws Exception {
    try (Shell shell = new Shell(folder)) {
      shell.environment.put("EVBUF_CONNECT", "127.0.0.1:" + port);
      shell.environment.put("EVBUF_JAVA_OPTS", Shell.QUICK_JVM + " -Devbuf.warmup.seconds=0");
      Process node = stalled(shell, "node --dir n --capacity 128M --listen 127.0.0.1:" + port);
      shell.evbuf("cluster init --replicas 1").ok();
      shell.mark("files");
      List<Process> services =
          List.of(
              stalled(shell, "gateway --port %d --http-port %d".formatted(port + 1, port + 2)),
              stalled(shell, "archive --out files --http-port " + (port + 3)),
              stalled(shell, "web --history history.json --port " + (port + 4)),
              node);

      shell.evbuf("run open 1 --subdetectors 1").ok();
      await()
          .atMost(Shell.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                assertThat(statusOf(port + 2, "/health")).isEqualTo(200);
                assertThat(statusOf(port + 3, "/health")).isEqualTo(200);
                assertThat(statusOf(port + 4, "/")).isEqualTo(200);
              });

      services.forEach(Process::destroy);
      await().atMost(Shell.PATIENCE).until(() -> services.stream().noneMatch(Process::isAlive));
    }
  }

  @Test
  @ExpectedToFail(
      value = "The JVM writes a thread dump itself, with every thread stopped",
      withExceptions = AssertionError.class)
  void aNodeServesAfterAThreadDump() throws Exception {
    try (Shell shell = new Shell(folder)) {
      shell.environment.put("EVBUF_CONNECT", "127.0.0.1:" + port);
      shell.environment.put("EVBUF_JAVA_OPTS", Shell.QUICK_JVM + " -Devbuf.warmup.seconds=0");
      Process node = stalled(shell, "node --dir n --capacity 128M --listen 127.0.0.1:" + port);
      shell.evbuf("cluster init --replicas 1").ok();

      new ProcessBuilder("sh", "-c", "kill -QUIT " + node.pid()).start().waitFor();

      shell.evbuf("run open 1 --subdetectors 1 --timeout 5s").ok();
    }
  }

  @Test
  void aServiceLeavesWhatItInheritsAsItWas() throws Exception {
    try (Shell shell = new Shell(folder)) {
      Path java = Files.createDirectories(folder.resolve("jdk/bin")).resolve("java");
      Files.writeString(
          java,
          """
          #!/bin/sh
          flags=$(sed -n 's/^flags:\\s*//p' /proc/$$/fdinfo/1)
          echo "non-blocking: $((flags & 04000))" >&8
          """);
      assertThat(java.toFile().setExecutable(true)).isTrue();
      shell.environment.put("JAVA_HOME", folder.resolve("jdk").toString());
      String launcher = Shell.installation().resolve("bin/evbuf").toString();

      List<String> command = List.of("sh", "-c", "\"$0\" gateway 8>seen | cat", launcher);
      shell.start(command, new byte[0]).process().waitFor();

      assertThat(folder.resolve("seen")).content().endsWith("non-blocking: 0\n");
    }
  }

  @Test
  void aServiceThatFailsSaysWhyOrExitsWithoutIt() throws Exception {
    try (Shell shell = new Shell(folder)) {
      shell.evbuf("node --dir none").exits(Exit.FAILED, "a new node needs a capacity");

      Process unheard = stalled(shell, "node --dir none");
      await().atMost(Shell.PATIENCE).until(() -> !unheard.isAlive());
      assertThat(unheard.exitValue()).isEqualTo(Exit.FAILED);
    }
  }

  @Test
  void aJavaClientGoesOnAnswering() throws Exception {
    CompletableFuture<Void> reading = new CompletableFuture<>();
    ByteArrayOutputStream log =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            // Libraries may log before that, as Netty does on a machine with no network card.
            if (toString(UTF_8).contains("a put threw")) {
              reading.join();
            }
          }
        };
    PrintStream err = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    ClientOptions nobody =
        ClientOptions.of(List.of("127.0.0.1:" + port)).withDeadline(Duration.ofMillis(200));
    try (EvbufClient client = EvbufClient.connect(nobody)) {
      try {
        client.put(
            1,
            1,
            0,
            new byte[0],
            result -> {
              throw new IllegalStateException("expected by this test");
            });
        await().atMost(Shell.PATIENCE).until(() -> log.toString(UTF_8).contains("a put threw"));

        assertThat(client.put(1, 2, 0, new byte[0]).get(30, SECONDS).saved()).isFalse();
      } finally {
        reading.complete(null);
        System.setErr(err);
      }
    }
  }
}
