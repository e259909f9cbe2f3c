package org.evbuf.server.cluster;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.WriterNews;
import org.evbuf.server.support.ClientLink;
import org.evbuf.server.support.Refusals;

/**
 * Clients' reports that wait for the controller's log. A client sends its next only once the last
 * is answered or given up, so each link has one place.
 */
final class ReportQueue {
  record Waiting(Request.ReportRefusals request, Consumer<Reply> caller) {}

  private final Map<ClientLink, Waiting> byLink = new LinkedHashMap<>();

  void add(ClientLink link, Request.ReportRefusals request, Consumer<Reply> caller) {
    Waiting former = byLink.put(link, new Waiting(request, caller));
    if (former != null) {
      former.caller.accept(Refusals.OVERLOADED);
    }
  }

  boolean isEmpty() {
    return byLink.isEmpty();
  }

  /**
   * The oldest that fit one update. Those without writers pass the others. A closed link's report
   * gets this one chance.
   */
  List<Waiting> take(int most) {
    List<Waiting> taken = new ArrayList<>();
    int writers = 0;
    for (Iterator<Waiting> all = byLink.values().iterator();
        all.hasNext() && taken.size() < most; ) {
      Waiting next = all.next();
      if (writers < WriterNews.MAX_PER_REPORT || next.request.writers().isEmpty()) {
        writers += next.request.writers().size();
        taken.add(next);
        all.remove();
      }
    }
    byLink.keySet().removeIf(ClientLink::closed);
    return taken;
  }

  void refuseAll(Reply refusal) {
    if (!byLink.isEmpty()) {
      List<Waiting> refused = List.copyOf(byLink.values());
      byLink.clear();
      refused.forEach(each -> each.caller.accept(refusal));
    }
  }
}
