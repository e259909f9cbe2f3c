# Workers lose their claims, and writers give up, if the gateway's machine drops packets during a restart

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** The machine was away for 14.6 s, with leases of 20 s. Seven of eight C++ and Python workers got `STALE_TOKEN`. A writer whose batch was unanswered when the machine was reset waited out its whole timeout, so `close` gave `UNKNOWN`.

**Cause.** The heartbeat waited on its old connection for the whole timeout, and TCP resent it at 13 s and then at 26 s. A dial backs off in the same way.

**Fix.** A worker's connections and dials end once the other machine has acknowledged nothing for a twentieth of the lease, and a writer's after a third of its timeout, both within 0.3 to 10 s. Keep-alive probes cover the wait for a reply.

**Not taken.** A short timeout for calls would also cut off a gateway that is merely slow, or a Python process whose threads are.

**Cost.** A probe a second on each idle connection of a worker or a writer. It also [made short breaks fail claims](short-break-fails-claims.md), which is fixed. Python does this only on Linux.

**Tests.** `a_worker_soon_dials_anew_if_its_gateways_machine_drops_packets` and `a_writer_resends_in_time_if_its_gateways_machine_is_reset`, in `link_test.cpp` and `test_link.py`.
