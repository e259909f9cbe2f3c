package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;

/** SeaweedFS on loopback, which a shell's rclone knows as {@code store:}. */
final class S3Server {
  private static final String KEY = "dummy-key";
  private static final String SECRET = "dummy-secret";

  private S3Server() {}

  /** The folder of both programs. Without it the test is skipped, except in CI. */
  static Path tools() {
    String folder = System.getenv("EVBUF_S3_TOOLS");
    Assumptions.assumeTrue(
        folder != null || "true".equals(System.getenv("CI")),
        "EVBUF_S3_TOOLS names no folder with rclone and weed");
    return Path.of(folder);
  }

  /** Returns once the bucket {@code kept} takes files. The server ends with the shell. */
  static void start(Shell shell, Path folder) throws IOException, InterruptedException {
    Files.createDirectories(folder.resolve("s3"));
    Files.writeString(folder.resolve("rclone.conf"), "");
    Files.writeString(
        folder.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}"""
            .formatted(KEY, SECRET));
    List<String> command =
        new ArrayList<>(
            List.of(
                tools().resolve("weed").toString(),
                "server",
                "-dir=s3",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=16",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.ip.bind=127.0.0.1",
                "-s3.config=s3.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0"));
    int port = 0;
    for (String part : List.of("master", "volume", "filer", "s3")) {
      port = Ports.freeBlock();
      command.addAll(
          List.of("-" + part + ".port=" + port, "-" + part + ".port.grpc=" + (port + 1)));
    }
    shell.start(command, new byte[0]);
    shell.environment.putAll(
        Map.of(
            "RCLONE_CONFIG",
            folder.resolve("rclone.conf").toString(),
            "RCLONE_CONFIG_STORE_TYPE",
            "s3",
            "RCLONE_CONFIG_STORE_PROVIDER",
            "SeaweedFS",
            "RCLONE_CONFIG_STORE_ENDPOINT",
            "http://127.0.0.1:" + port,
            "RCLONE_CONFIG_STORE_ENV_AUTH",
            "false",
            "RCLONE_CONFIG_STORE_ACCESS_KEY_ID",
            KEY,
            "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY",
            SECRET,
            "AWS_EC2_METADATA_DISABLED",
            "true"));
    shell
        .run(
            tools().resolve("rclone").toString(),
            "copyto",
            "--retries=60",
            "--retries-sleep=1s",
            "--low-level-retries=1",
            "s3.json",
            "store:kept/probe")
        .ok();
  }
}
