package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;

class DigestTest {
  /** Takes events to each of their states, and gives the group's digest. */
  public static final class Group extends GroupFixture implements LongSupplier {
    @Override
    public long getAsLong() {
      fill(1, 2, 3, 4, 5, 6);
      put(7, 0, "hits");
      for (Action.Kind kind : List.of(Action.Kind.KEEP, Action.Kind.DELETE, Action.Kind.RELEASE)) {
        act(grant(Queue.READY), kind);
      }
      grant(Queue.READY);
      pass(10_000);
      grant(Queue.READY);
      return machine.digest();
    }
  }

  /** Classes that are loaded anew have other identity hashes, as in another process. */
  @Test
  void equalStatesHaveOneDigestInAnyProcess() throws Exception {
    List<URL> path = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      path.add(Path.of(entry).toUri().toURL());
    }
    try (URLClassLoader anew =
        new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Object elsewhere = anew.loadClass(Group.class.getName()).getConstructor().newInstance();
      assertThat(elsewhere).isNotInstanceOf(Group.class);
      assertThat(((LongSupplier) elsewhere).getAsLong()).isEqualTo(new Group().getAsLong());
    }
  }
}
