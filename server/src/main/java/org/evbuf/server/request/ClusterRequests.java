package org.evbuf.server.request;

import java.util.function.LongSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.cluster.Absences;
import org.evbuf.server.cluster.Bootstrap;
import org.evbuf.server.cluster.Reporter;
import org.evbuf.server.cluster.Restarts;
import org.evbuf.server.cluster.Succession;
import org.evbuf.server.session.ClientSession;

/** Routes the requests about the node itself and its place in the cluster. */
public final class ClusterRequests {
  final Routes<ClientSession> routes = new Routes<>();

  public ClusterRequests(
      LongSupplier clockMs,
      Bootstrap bootstrap,
      Succession succession,
      Absences absences,
      Reporter reporter) {
    Restarts restarts = bootstrap.restarts();
    routes.answer(Request.Describe.class, (session, ask) -> bootstrap.describe(reporter.report()));
    routes.answer(
        Request.DescribeDelays.class, (session, ask) -> new Reply.Delayed(reporter.delays()));
    routes.answer(Request.ReadClock.class, (session, ask) -> new Reply.Count(clockMs.getAsLong()));
    routes.answer(Request.Probe.class, (session, probe) -> Reply.Probed.LARGE);
    routes.answer(
        Request.NoteRefusals.class,
        (session, notice) -> {
          reporter.note(notice);
          return new Reply.Done();
        });
    routes.answer(Request.FindInstalled.class, (session, ask) -> restarts.describe());
    routes.answer(Request.Restart.class, (session, order) -> restarts.restart(order.onto()));
    routes.on(Request.Form.class, (session, form, caller) -> bootstrap.form(form.shape(), caller));
    routes.on(Request.Salvage.class, (session, order, caller) -> succession.salvage(order, caller));
    routes.on(
        Request.SalvageController.class,
        (session, order, caller) -> succession.salvageController(order, caller));
    routes.on(
        Request.EndControllersWait.class,
        (session, order, caller) -> absences.endControllersWait(order.nodes(), caller));
    routes.on(
        Request.ConfirmLost.class,
        (session, order, caller) -> absences.confirmLost(order.nodes(), caller));
  }
}
