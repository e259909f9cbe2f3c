package org.evbuf.client.core.claim;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.evbuf.client.RemoteLoop;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.client.core.routing.RunResolver;
import org.evbuf.client.core.rpc.ClientContext;

/** Starts a client's worker loops, and has what they share. Any thread may call its methods. */
public final class WorkerLoops {
  final ClientContext context;
  final ClaimSchedulers schedulers;
  final LeaseManager leases;
  final ActionBatcher actions;
  final RunResolver runs;

  /** The suspects that a worker holds, in all its loops: one, unless it has adopted claims. */
  final Map<Long, Set<Lease>> suspects = new HashMap<>();

  public WorkerLoops(
      ClientContext context,
      ClaimSchedulers schedulers,
      LeaseManager leases,
      ActionBatcher actions,
      RunResolver runs) {
    this.context = context;
    this.schedulers = schedulers;
    this.leases = leases;
    this.actions = actions;
    this.runs = runs;
  }

  public WorkerLoop start(
      WorkOptions options, WorkerLoop.AsyncHandler handler, Consumer<Runnable> listenerThread) {
    return new LocalHandlers(this, options, handler, listenerThread).start();
  }

  public RemoteLoop open(
      WorkOptions options, long worker, String name, Duration patience, RemoteLoop.Relay relay) {
    return new RemoteHandlers(this, options, worker, name, PendingClaim.ms(patience), relay).open();
  }
}
