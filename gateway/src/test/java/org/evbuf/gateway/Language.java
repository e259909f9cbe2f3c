package org.evbuf.gateway;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The libraries that the shared scenarios run against, each through its {@link Driver}s. */
enum Language {
  JAVA,
  CPP,
  PYTHON;

  /** The command that starts a driver, such as "writer". It is built first if need be. */
  List<String> command(String driver) throws Exception {
    return switch (this) {
      case JAVA ->
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-XX:+UseSerialGC",
              "-XX:TieredStopAtLevel=1",
              // As in a small image, which has no java.management.
              "--limit-modules=java.base,java.logging,jdk.crypto.ec,jdk.unsupported",
              "-cp",
              System.getProperty("java.class.path"),
              "org.evbuf.gateway.drivers.%s%sDriver"
                  .formatted(driver.substring(0, 1).toUpperCase(Locale.ROOT), driver.substring(1)));
      case CPP -> List.of(Libraries.compile("drivers/" + driver + "_driver").toString());
      case PYTHON -> {
        Libraries.installPython();
        Path script = Libraries.PY.resolve("tests/drivers/" + driver + "_driver.py");
        yield List.of(Libraries.PYTHON, "-u", script.toString());
      }
    };
  }
}
