package org.evbuf.server.support;
import java.nio.file.*;
import java.util.*;
/** Throwaway switches for journal/overload-levels-off.md. */
public final class Trial {
  public static final ThreadLocal<Set<String>> LOCAL = new ThreadLocal<>();
  static volatile Set<String> all = Set.of();
  static { String file = System.getProperty("trial");
    Thread t = new Thread(() -> { while (file != null) try { Thread.sleep(50); all = new HashSet<>(List.of(Files.readString(Path.of(file)).trim().split(","))); } catch (Exception e) {} });
    t.setDaemon(true); t.start(); }
  public static boolean on(String f) { Set<String> l = LOCAL.get(); return (l == null ? all : l).contains(f); }
}
