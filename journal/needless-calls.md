# Needless calls

**Problem.** On a saturated machine a small call costs a node about as much as a put of 13 KB. So calls that grow with an overload turn a shortage into a collapse.

## The roll call of readouts

While 30 s of puts would fill it, a node asked each readout five times a second [how far it was behind](bugs/stalls-outrun-the-signal.md). That is 2,000 answers a second from 400 readouts. [Taking it out](intake.md#fifteen-machines) gave 14% more whole events, in one pair of runs.

| Option | Verdict |
|---|---|
| Go by incomplete events, and never ask | It can't work if all readouts are behind one gateway. A frozen one and a trigger that has stopped look alike, and only one may raise the signal |
| Readouts say when they come to rest | With wide ranges a link is quiet for seconds while its readout puts elsewhere, so each would need a heartbeat |
| **A put counts as an answer, and a quiet link is asked once it could hide half of the room left** | Chosen |

So a readout that puts is never asked, unless the room left lasts under about 2.5 s. When a trigger stops, each node asks each readout about once.

A link that its readout had left was told from a silent readout by names, and by neighbours that asked *all* their readouts and vouched for them in every packet. Now a client gives a number at the start of each link, and the neighbours ask just the client that is missed (`LagRelay`).
That ends two cases of [a bug](bugs/lagging-readout-outruns-the-signal.md). It is weaker in one: if writers leave a silent gateway for another, the first now counts for its 30 s, where their names used to clear it.
