# In a full buffer, runs whose results nobody took could stop another

Status: fixed

**Found by** `StuckRunsScenarioTest`, after changes that only moved messages in time.

**How it showed.** Two or three runs had no archiver, or a later stage without workers, and no hold. A further run that shared their workers stayed at 257 ready events.

**Cause.** The stuck runs had not used up the reserve, as was first guessed. In the traced stop nothing was lent, and no result of the waiting run had ever been refused.
The same six verdicts of one stuck run were refused over and over, and six is all that a loop of two slots holds. The owner had expected room for them when it gave out the claims, and could do nothing about it afterwards.

**Fix.** It shares its root with [the lost head start](head-start-yields-without-room-for-results.md). The owner now tells the worker when a refused verdict should give way, and a loop then gives the event back.

**Tests.** `StuckRunsScenarioTest.aRunDrainsBesideSeveralThatAreStuckAndNotHeld`, on ten seeds. Some of the ordinary seeds end in such a drain too.
