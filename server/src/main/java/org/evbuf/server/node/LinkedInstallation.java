package org.evbuf.server.node;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.PropertyResourceBundle;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.config.Installation;

/** The release that the path by which this process, or its server, was started now leads to. */
final class LinkedInstallation implements Installation {
  /** The launcher sets it, with its symbolic links unresolved. */
  private static final String VARIABLE = "EVBUF_STARTED_AS";

  private volatile boolean restarting;

  @Override
  public Release release() throws IOException {
    String launcher = System.getenv(VARIABLE);
    return launcher == null
        ? Release.OWN
        : releaseIn(Path.of(launcher).toRealPath().resolveSibling("../lib").normalize());
  }

  @Override
  public void restart() {
    restarting = true;
  }

  boolean restarting() {
    return restarting;
  }

  private static Release releaseIn(Path lib) throws IOException {
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(lib, "evbuf-protocol-*.jar")) {
      for (Path jar : jars) {
        try (FileSystem entries = FileSystems.newFileSystem(jar);
            InputStream in =
                Files.newInputStream(
                    entries.getPath("org/evbuf/protocol/wire/release.properties"))) {
          return Release.of(new PropertyResourceBundle(in));
        } catch (RuntimeException senseless) {
          throw new IOException(jar + " names no release", senseless);
        }
      }
    }
    throw new IOException(lib + " has no jars of evbuf");
  }
}
