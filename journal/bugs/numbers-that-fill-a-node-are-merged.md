# Once finished events' numbers fill a node, a series that lags among them gets `TOO_LATE`

Status: limit

**What it takes.** A node or a share is 75% full, and a quarter of it is the numbers of finished events. On the smallest node that takes over a million far-apart numbers in open runs.

**Why no fix exists.** A finished event must never begin again. As [bug 16](16-unordered-numbers-fill-the-index.md) shows, no bounded memory tells any set of finished numbers from all others.
So a long run must in the end either stop, or refuse some numbers that never came. A group refuses those among its oldest finished ones.
