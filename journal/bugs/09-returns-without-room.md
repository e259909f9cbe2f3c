# 9. A replica that returns without room stops its group, if another has failed

Status: open

Harm: stall

Meanwhile: Give all nodes one size.

**Found by** the developers, models, who stated it as a limit. The tester who kept the record of requests, a model, showed it on real processes.

**How it shows.** While a small node is away, its group's index outgrows its heap or disk. It returns, and can't take the state. If another
replica then fails, the group stops until that one is back, or other groups have freed room. Nothing is lost.

**Cause.** A replica acknowledges entries only on top of the state that they follow, and the deletes that would shrink that state need its
acknowledgement.

**What was tried,** all on paper.

- The replica could log entries without the state. But it could never own the group, nor serve what it had logged, and its longer log would keep the
  third replica from being elected. If the owner's disk were then lost, saved fragments would be too, with a majority alive. It would need
  a way to hand its entries to a replica that has the state.
- Owners could keep within the room of a replica that is away. Then the loss of a small node would refuse fragments that the other two
  have room for, until it is replaced. That loses data after one failure, to avoid a wait after two.
- The owner could serve reads and send deletes outside the log, until the state fits. But a delete that is on one disk is undone by that disk's loss, so an event would be finished twice.

Since [45](45-catch-up-overfills-the-disk.md) such a node at least waits, and no longer stops.

**Test.** `SpaceScenarioTest.aNodeThatItsGroupsHaveOutgrownStillMakesAMajority`, which is expected to fail.
