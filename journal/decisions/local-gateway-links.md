# A Unix socket without TLS, and reads that don't take turns

**Problem.** A program paid for TLS on the way to a gateway on its own machine. And a filter's handlers shared their client's one connection, so each `read` waited for a whole round trip of every other's.

## The socket

The options were only reasoned.

| Option | Verdict |
|---|---|
| No password: whoever may connect has the gateway's role | A gateway that serves a filter and an observer would give both the same rights |
| TLS or not, by the first byte | Two ways to test, for clients that must be upgraded anyway |
| An option for the socket's mode or group | A folder's setgid bit says the same, and systemd can set that |
| **Passwords as before, mode 600, or 660 in a setgid folder** | Chosen |

TLS had also proved the gateway to its client. Without it, any user could take a free path in `/tmp` and collect a password. So the libraries check the listener's user, or else that no folder on the path is open to all.

## The reads

A read takes the client's connection if that is free, and otherwise one of 15 more, which dial when first used. A program with one thread still has one connection. A connection for each slot could exhaust a gateway's 4,096. A pipeline on one would make each reply wait for the slowest before it. Neither was built, and no other number than 15 was tried.

## Measured

One node, its file in memory, a gateway and the program shared three cores of a busy machine. A run had 20,000 events of 40 fragments of 2 KB, and a filter had 32 slots. Builds took turns, four times each.

A filter that claims two subdetectors, and reads the rest for one event in ten:

| Events/s | One connection | With spares |
|---|---|---|
| C++, on the socket | 4,370 (a cold gateway); 8,580; 8,970; 10,900 | 9,650; 11,880; 12,860; 12,620 |
| Python, on the socket | 4,930; 4,980; 5,250; 5,600 | 7,260; 6,690; 7,580; 7,110 |
| Python, on TCP with TLS | 4,060; 4,320; 4,390; 4,220 | |

So the spares alone gain 16 to 47% once warm. In another series, with both changes, this filter was 2.6 to 3.4 times as fast as one that claims all in C++, and 2.0 to 2.7 times in Python. The aim was twice. Before, C++ had 1.3 to 2.4. The gain on a real network, with its longer round trips, was not measured.

| CPU µs an event, on the socket | With TLS | Without |
|---|---|---|
| A C++ readout | 117 to 145 | 84 to 105 |
| Its gateway, once warm | 188 to 232 | 160 to 194 |
| A C++ filter that claims all | 137 to 161 | 107 to 118 |
| A Python one | 319 to 380 | 260 to 286 |

**A flaw in that series.** Its gateway with TLS was a few commits older than the node, and a message had changed between them. Python's filter then waited a lease for a few events in 8 of 13 runs, which at first looked like a bug of TLS. With a node of the gateway's own build it did so in none of four. So the figures with TLS, and the ratio before, are rough.
