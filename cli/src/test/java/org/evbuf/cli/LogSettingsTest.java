package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.util.Collections;
import java.util.Properties;
import org.evbuf.server.node.LogSettings;
import org.junit.jupiter.api.Test;

class LogSettingsTest {
  @Test
  void noLibrarysSettingForTheLogTakesEffect() throws IOException {
    Properties theirs = new Properties();
    ClassLoader loader = Main.class.getClassLoader();
    for (URL file : Collections.list(loader.getResources("simplelogger.properties"))) {
      try (InputStream in = file.openStream()) {
        theirs.load(in);
      }
    }

    assertThat(LogSettings.flags())
        .map(flag -> flag.substring("-D".length(), flag.indexOf('=')))
        .containsAll(theirs.stringPropertyNames());
  }
}
