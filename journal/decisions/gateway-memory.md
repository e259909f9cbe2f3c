# The gateway's memory

Only commands were counted. Replies were bounded for each connection but not in total, an event was held whole
and then copied into one growing buffer, and a gateway reached 1 GB.

A reply's size isn't known before it arrives. Reserving the worst case, 4 MiB, would let 32 workers wait for
events where there may be 4,096. So a reply is counted as it arrives. If it doesn't fit, a get is answered
`FULL`, and a claim drops its fragments and reads them again when its turn comes. Pages of a reply that has
begun draw on a reserve, or several large reads could each hold memory and wait for the others'.

| Measured on a busy machine, with the default flags | |
|---|---|
| A claim of a 400 MiB event, twice | 3.7 and 2.3 s |
| The same event in 100 reads | 3.4 and 2.6 s |
| The same in one `EV.READ` | 4.7 and 3.4 s |
| Peak resident memory after those, then 200 clients that asked for 64 MiB each and read nothing, then 100 writers | 376, 568 and 614 MiB |

The protocol puts a count first. A claim knows it from the grant, but `EV.READ` has only a token, so past 64 MiB
it reads the rest twice. The 100 writers sent 3 MiB each at once, and two thirds of their fragments got `FULL`.
Making them wait instead would risk filling the memory with half-read commands.

A pipeline written whole before any read blocked both sides until the gateway closed it. Unread replies may now
grow to 32 MiB once the gateway has stopped reading, and then commands are refused, as refusals are short.

The retry time went from 5 s to 4 s, under redis-py's default timeout. Going under Jedis's 2 s would leave little
room to ride out a failover, and was not tried. Keepalive was seen armed on the sockets, but not tested with a dead machine.

## Each bound, as of 0.12.0

| Limit | At the limit |
|---|---|
| 16,384 commands or 32 MiB unanswered on one connection | It isn't read until some are answered |
| 160 MiB of commands, replies, claims and what reads have gathered, over all connections | From 128 MiB, new fragments, gets, scans, samples, lists and ledgers get `FULL OVERLOADED`, while retries of saved fragments still succeed, and claimed events are sent page by page. Commands under 2 KiB, such as deletes, still pass. So do claims of that size without their fragments, until 136 MiB; any other is given back. At 160 MiB, a connection that piles up more is closed. |
| 134 MiB, with 736 bytes for each fragment of a batch whose start has arrived (8 KiB at most) | It waits its turn for that room, and its connection isn't read. A put of one or two fragments doesn't wait. |
| Under 256 KiB of an unfinished command in 2 s, while batches wait for the memory that it holds | The connection is closed |
| 8 MiB that one `EV.SCAN` gathers for its page | The fragments that are furthest ahead are dropped, and read again when their turn comes |
| 8 reads at once on one connection, and 4 MiB of replies that it hasn't read | Its further commands wait |
| 32 MiB of replies unread by a client that is still writing its pipeline | After 1.5 s its further commands, puts aside, get `FULL`. At 48 MiB it is closed. |
| 30 s without a password; 30 to 60 s inside a command, or without reading replies | The connection is closed |
| 30 s without an answer to TCP keepalive | The connection is closed. With a reply unacknowledged, the system's retransmission limit applies instead. |

A command counts with what it holds on the heap: its bytes, about 450 more for each fragment, and 1 KiB for an action on a claim.
Toward its own limit of 16 MiB, it counts 32 bytes more for each argument.
While the gateway's memory is over half used, puts don't wait for stopped groups.
