# Filters could claim the events of a span that was already kept

Status: fixed

**Found by** [the audit of the libraries](../measurements/audit.md#the-libraries-with-tls), on 0.12.0: 276 claims, in 23 of 121 spans.

**How it showed.** A filter got an event up to 2.7 s after `run keep` had been acknowledged, and could keep it in its own streams too. The manual says that those get only
events that were already claimed. Nothing was lost: the span's stream got every event.

**Cause.** The owner sends a span's waiting events to the archivers in steps, and offered them until then. Each new span also began those steps again at the run's first span,
one span a tick. So the 60th waited for seconds. Neither the simulator nor the audit had a rule for it.

**Fix.** The owner gives no such event to a filter, and sweeps only what a change has added, newest first. A queue that starts with one waits for that step.
Skipping over them instead would walk a whole span at each claim. The simulator has the rule now, and `StageScenarioTest` has two cases that failed before.
