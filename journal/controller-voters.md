# Five voters for the controller

With under seven zones the controller had three voters. So two dead nodes could stop it just when an operator needed to open a run without the stopped groups.
It now has five wherever five nodes can be found with at most two in a zone.

| Option | Verdict |
|---|---|
| Five voters from five zones up | Leaves out three or four large servers |
| Two in a zone, added one at a time | Four voters in three zones need the zone that has two. A drain would pass through that. It is now a planted bug |
| A chain of swaps | A swap's quorum {B1, C} misses {A1, A2, B2}, a majority of the five |
| **Joint consensus of the three and the five** (`Membership.pair`) | Both sides survive any zone's loss, so every step does |

Dead voters that can't be replaced are dropped, down to three in three zones. With one of 2 + 2 + 1 dead, the other zone of two would take the majority with it.
While fewer than three zones live, nothing is gained by that, so they stay.

**A mistake.** At first a pair was promoted beside a wiped voter's old identity. `MembershipScenarioTest` caught it, and the old one goes first again.

**The price.** On five nodes, an owner that is cut from three of the others now loses the controller to one of them.

On five processes in three zones, with two killed, a new run opened and closed, and the status advised one. `run show` and the ledger named the ten stopped groups and gave the others' counts.
The run that has those groups stays closing until they return.
