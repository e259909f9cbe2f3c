# The status and salvage get no map when most nodes are silent

Status: fixed

**Found by** `RandomSalvageScenarioTest`, in seed 326.

**How it showed.** Five of seven nodes had lost power, and `Admin.salvage` failed with `NO_MAJORITY` before it ordered anything.
With 15 of 16, the status and the survey failed too: "no node gave the cluster's map", though a seed had just given it.

**Cause.** A client that has a map renews it from the nodes in random order, and waits 100 ms longer after each silence. These calls give that a quarter of their deadline,
which five silent nodes use up when it is 5 s. Killed processes refuse at once, so they never showed it.

**Fix.** After the first silence, the client asks the node that it heard last. The first choice stays random, so the load stays spread. If the node that it heard last has fallen silent too, the search is as slow as before.

**Test.** `SilentMajorityScenarioTest`. All three cases failed before.
