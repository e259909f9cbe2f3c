package org.evbuf.simulator;
import java.util.*; import java.util.concurrent.*;
class X { public static void main(String[] a) throws Exception { var p = Executors.newFixedThreadPool(4);
 for (String s : a) p.execute(() -> { String[] w = s.split(":"); org.evbuf.server.support.Trial.LOCAL.set(new HashSet<>(List.of(w[2].split(","))));
  if (w[0].matches("[A-Z_]+")) { System.out.println(s + " " + FlowModel.run(Long.parseLong(w[1]), FlowModel.Case.valueOf(w[0])).toString().replaceAll("Result|Per100Events|Ms|Events?|Wait|, lostL.*","")); return; }
  var c = w[0].equals("sync") ? new OverloadModel.Case(2000, 8000, .05, 300, false) : w[0].matches("\\d+") ? new OverloadModel.Case(Integer.parseInt(w[0]), 20000, .05, 2, false) : OverloadModel.CASES.get(w[0]);
  System.out.println(s + " " + OverloadModel.run(Long.parseLong(w[1]), c).toString().replaceAll("Result|PerS|Percent|Ms|Puts?","")); }); p.shutdown(); } }
