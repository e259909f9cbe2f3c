package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The C++ library's own tests, under the address and undefined-behaviour sanitizers. */
@Timeout(900)
@Tag("slow")
class SanitizedLibraryTest {
  /** The search for leaks needs ptrace, which containers often forbid. */
  private static final String ASAN_OPTIONS = "detect_stack_use_after_return=1:detect_leaks=0";

  @Test
  void itUsesNoFreedMemoryAndDoesNothingUndefined(@TempDir Path folder) throws Exception {
    // The tests of endings need glibc's allocator, which a sanitizer replaces.
    List<Path> tests =
        Libraries.compileSanitized(
            List.of("client_test", "link_test", "worker_test", "writer_test"));
    Path other = folder.resolve("other");
    Credentials.generate(other, true, List.of());
    try (Site site = new Site(LocalCluster.startSecured(folder.resolve("cluster"), 3))) {
      Map<String, String> environment = site.environment(Role.OPERATOR);
      environment.put("EVBUF_OTHER_CA_FILE", other.resolve(Credentials.CA_FILE).toString());
      environment.put("ASAN_OPTIONS", ASAN_OPTIONS);
      for (Path test : tests) {
        assertThat(Program.run(environment, test)).endsWith("passed\n");
      }
    }
  }

  @Test
  void norDoesASourceWithRandomCallers(@TempDir Path folder) throws Exception {
    Path driver = Libraries.compileSanitized(List.of("drivers/source_driver")).get(0);
    try (Site site = new Site(LocalCluster.start(folder, 3))) {
      Map<String, String> environment = site.environment(Role.WORKER);
      environment.put("ASAN_OPTIONS", ASAN_OPTIONS);
      int run = 0;
      for (RandomCallers callers : RandomCallers.ALL) {
        callers.check(site, ++run, List.of(driver.toString()), environment);
      }
    }
  }
}
