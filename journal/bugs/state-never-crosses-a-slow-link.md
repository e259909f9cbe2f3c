# A group's state never arrives over a slow link

Status: fixed

**Found by** two testers of 0.17.0, both models. A node came back on an empty disk behind 60 Mbit/s. After 94 s the link had carried 680 MB for a repair of 165 MB, and 19 groups still lacked their copy. A group that needed such a node for its majority stayed stopped. No log said why.

**Cause.** An owner queues up to 12 MiB for a node, and several timers ran on while a packet waited there. Each then sent more, so the queue never emptied.

| Timer | What it did | Now |
|---|---|---|
| The owner offers again 2 s after it has queued the last piece | The offer overtook the pieces, and replaced the state that was being read | It is declined while a state of that term is arriving |
| The receiver waits 2 s for a piece | It dropped the state, and told nobody | It also waits for as long as data now takes on that link |
| A fetch waits 1 s | It asked again, and in the simulator payloads were sent five to nine times | Likewise. It asks a second source sooner only if a caller waits or the first is in doubt |
| A data link must bring a packet every 3 s | It was dialled afresh in the middle of a large packet | A part of a packet counts |
| An owner with a slow uplink resigns after 250 ms | Beside a dead node it resigned to the member that awaited the state, emptied its link, won again and began anew | That member must have the committed entries. A link that carries a state is not emptied |
| The log keeps some 11,000 entries | A busy group had left the state behind when it arrived | It keeps those after the state, up to as much heap as the state takes |

All go by `LinkMonitor.queuedMs`, which follows from the times that packets already carry. So no layout changed. The end that gives a transfer up logs why and tells the other, and a lost piece is told at once. One node gets at most two of an owner's four places.

The last three rows showed only in the new tests, once the first were mended. The repair above now takes 34 s and 186 MB.

**Not chosen.** Acknowledging each piece needs a new message, and so would have left the bug in until `finalize`. Waiting for as long as the link brings anything never ends, since an idle link brings probes.

**Looked at and left.** An heir's poll, the questions about dropped puts and requests for the map are repeated by the clock too, but any repeat's answer counts, so nothing begins again. A frame must still arrive within 30 s, which a state's piece does at 70 kbit/s.

**Cost.** A request that is lost on a congested link is repeated later, by that link's delay. A change of owner still begins a state anew.

**Test.** `SlowTransferScenarioTest`.
