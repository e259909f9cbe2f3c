# A run's summary misses an outage of most nodes if the controller's own nodes outlive it

Status: open

Harm: misleading

Meanwhile: have the trigger follow the busy signal, which makes that time count.

**Found by** a developer, a model, as what [an earlier fix](summary-omits-a-lost-majority.md) left.

**How it shows.** With 13 of 16 nodes dead for a minute, and no client on the signal, the summary counts only the last seconds as stopped.

**Cause.** The survivors may only be cut off, so they count nothing. The controller goes on saving its clocks meanwhile, and afterwards sees no gap.

**Not tried.** It could keep the doubted time, and settle it by the others' uptime once they are back.

**Test.** `WholeOutageScenarioTest.oneThatTheControllersNodesOutliveCountsToo` is expected to fail.
