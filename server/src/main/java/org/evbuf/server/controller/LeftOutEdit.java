package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evbuf.protocol.RunRecord.LeftOut;

/** Changes a run's leave-outs for some subdetectors and a span of events, unsigned. */
record LeftOutEdit(Set<Integer> subdetectors, long first, long last) {
  List<LeftOut> putBack(List<LeftOut> spans) {
    List<LeftOut> rest = new ArrayList<>();
    for (LeftOut span : spans) {
      if (!subdetectors.contains(span.subdetector())
          || before(span.last(), first)
          || before(last, span.first())) {
        rest.add(span);
        continue;
      }
      if (before(span.first(), first)) {
        rest.add(new LeftOut(span.subdetector(), span.first(), first - 1));
      }
      if (before(last, span.last())) {
        rest.add(new LeftOut(span.subdetector(), last + 1, span.last()));
      }
    }
    return rest;
  }

  /** Spans that touch become one, since a run may have only so many. */
  List<LeftOut> leaveOut(List<LeftOut> spans) {
    Map<Integer, LeftOut> added = new TreeMap<>();
    subdetectors.forEach(each -> added.put(each, new LeftOut(each, first, last)));
    List<LeftOut> all = new ArrayList<>();
    for (LeftOut span : spans) {
      if (!subdetectors.contains(span.subdetector())
          || apart(span.last(), first)
          || apart(last, span.first())) {
        all.add(span);
      } else {
        added.merge(span.subdetector(), span, LeftOutEdit::join);
      }
    }
    all.addAll(added.values());
    return all;
  }

  private static LeftOut join(LeftOut one, LeftOut other) {
    return new LeftOut(
        one.subdetector(),
        before(one.first(), other.first()) ? one.first() : other.first(),
        before(one.last(), other.last()) ? other.last() : one.last());
  }

  private static boolean apart(long end, long start) {
    return before(end, start) && end + 1 != start;
  }

  private static boolean before(long event, long other) {
    return Long.compareUnsigned(event, other) < 0;
  }
}
