package org.evbuf.server.support;
public final class K {
  private static final java.util.Map<String,Double> M = new java.util.concurrent.ConcurrentHashMap<>();
  public static double d(String n, double def) { Double v = M.get(n); if (v == null) { String p = System.getProperty(n); v = p == null ? def : Double.parseDouble(p); M.put(n, v);} return v; }
  public static int i(String n, int def) { return (int) d(n, def); }
  public static boolean on(String n) { return d(n, 0) != 0; }
}
