package org.evbuf.protocol;

/** Switches of the overload trials, from the variable X: name=number,... */
public final class X {
  private X() {}

  public static int of(String name, int usual) {
    for (String each : System.getenv().getOrDefault("X", "").split(",", -1)) {
      if (each.equals(name)) {
        return 1;
      } else if (each.startsWith(name + "=")) {
        return Integer.parseInt(each.substring(name.length() + 1));
      }
    }
    return usual;
  }

  public static final int SHED = of("shed", 0);
  public static final int HASTY = of("hasty", 0);
  public static final int CREDIT = of("credit", 0);
  public static final int STANDING = of("standing", 0);
  public static final int STUCK = of("stuck", 1000);
  public static final int FLOOR = of("floor", 8);
  public static final int SLICES = of("slices", 4);
  public static final int WORKERS = of("workers", 16);
  public static final int LATCH = of("latch", 0);
  public static final int OVER = of("over", 30);
  public static final int AFTER = of("after", 1000);
  public static final int EARLY = of("early", 99999);
  public static final int RTT = of("rtt", 0);
  public static final int WARM = of("warm", 2500);
  public static final int DOOR = of("door", 0);
  public static final int MS = of("ms", 1000);
  public static final int HOLD = of("hold", 1);
  public static final int QUICK = of("quick", 0);
  public static final int FLUSH = of("flush", 0);
  public static final int PAUSE = of("pause", 1);

}
