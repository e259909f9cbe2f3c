# A stock Redis client's order can still act after the client has given it up

Status: open

Harm: wrong answer

Meanwhile: Give orders through `EV.ORDER`, a library or the `evbuf` command.

**Found by** the tester of suspected bugs, a model.

**How it shows.** A proxy held redis-py's order past its timeout. A take-back then ended a newer claim, a mark closed newer events, and a close acted 6 s late. With the connection delayed too, a leave-out undid a put-back, and a resume undid a hold.

**Cause.** [The check of a bare order](../age-of-a-bare-order.md) goes by its connection's age, and covers only settings.

**What was weighed.** Nothing was built. Marks and take-backs could be checked likewise, which would refuse sound ones on every long-lived connection. If the connection is delayed too, the gateway sees just what it sees of a fresh order. Only refusing all bare orders covers that, and would break `redis-cli`.

**Test.** `LateOrdersTest.aBareMarkThatWasGivenUpAndRepeatedSparesNewerEvents` is expected to fail.
