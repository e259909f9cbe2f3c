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
