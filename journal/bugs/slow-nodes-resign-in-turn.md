# Nodes that are all slow resign in turn

Status: fixed

**Found by** the uplink tester, a model. It came with [the fix for a slow uplink](slow-uplink-keeps-groups.md).

**How it shows.** Three nodes with equal uplinks of 6 Mbit/s were offered 16 by a readout that obeys the busy signal, in a run with default settings. In each of five trials of 80 to 100 s, one to three nodes resigned.
Once two did so within 5 s, and the third had nearly all groups for a minute. It also happens if one group alone has load. Each resignation leaves the calls under way in doubt. No event was lost or finished twice.

The overload hides what that costs. A group finished nothing for at most 10 to 58 s in these trials, and for 11 to 65 s in five without resignations. So the fix was not undone.

**Cause.** `UplinkMonitor` takes a follower for quick if its own entries don't wait at present. But groups get a run's ranges in turn, and the busy signal stops the trigger, so equally slow followers are often idle.

**Tried.** A node went on reporting a lag of over 1.5 s for 15 s. In five trials no second node resigned, but in three a first one did. It also delays a rightful resignation after another node's lag, so it was left out.

**Fix.** Only an unfit owner resigns. Its uplink [counts as slow](../decisions/fitness.md) if its neighbours' have been seen to carry four times as much, and idle ones send probes to show that.

**Test.** `SlowUplinkScenarioTest.aGroupThatAloneHasLoadStaysAmongNodesThatAreAllSlow`, which failed before. The trials on real links were not repeated.
