package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.evbuf.protocol.wire.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WheelIT {
  @TempDir Path folder;

  @Test
  void theWheelHasTheLibraryAlone() throws Exception {
    try (Shell shell = new Shell(folder)) {
      String python = System.getenv().getOrDefault("EVBUF_PYTHON", "python3");
      shell.require("'%s' -c 'import hatchling, pip'".formatted(python));
      String sources = Shell.installation().resolve("clients/python").toString();
      shell.run(python, "-m", "pip", "wheel", "--no-index", "--no-build-isolation", sources).ok();
    }

    String name = "evbuf-" + Release.OWN.name();
    try (ZipFile wheel = new ZipFile(folder.resolve(name + "-py3-none-any.whl").toFile())) {
      assertThat(wheel.stream().map(ZipEntry::getName))
          .contains("evbuf/__init__.py", "evbuf/py.typed")
          .allMatch(file -> file.startsWith("evbuf/") || file.startsWith(name + ".dist-info/"));
    }
  }
}
