package org.evbuf.protocol.net;
public final class Trial { public static volatile long loopNs, ioNs;
 static { Thread t = new Thread(() -> { for (;;) try { Thread.sleep(100); String f = java.nio.file.Files.readString(java.nio.file.Path.of(System.getProperty("trial","/none")));
  loopNs = f.contains("loop") ? 1_000_000 : 0; ioNs = f.contains("io") ? 500_000 : 0; } catch (Exception e) {} }); t.setDaemon(true); t.start(); } }
