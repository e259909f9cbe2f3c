# A stock Redis client's bare order acts late if its whole connection was delayed, or if no other order came between

Status: limit

**Found by** the tester of suspected bugs, a model.

**How it shows.** A proxy held redis-py's order and its hang-up. A close acted 6 s after its client had given up. With the connection's opening held too, a leave-out undid a put-back, and a resume undid a hold.

**Why no fix exists.** A bare order has no time in it, and its client sends nothing more while it waits. Take any history in which a late one arrives. There is another in which a client connects when the gateway accepts that connection, sends the order just before it arrives, and waits. The gateway and the nodes see the same bytes at the same times in both, so they act in both or in neither.

They [refuse both](../decisions/age-of-a-bare-order.md) where a resend on a new connection looks different, so that a sound order still gets through. Here it would not: the late leave-out already is the first command of a new connection, and a close on an open connection is what `redis-cli` always sends. So only a gateway that carried out no bare order could refuse every late one.

`EV.ORDER` has the missing round trip, and the libraries and the `evbuf` command need nothing more.
