# Pacing a client's first links

At the full rate a readout that skips `prepare` wants all 500 nodes within a second, and all readouts want them in the same order.
Starting `prepare` at the first put would not help, since the puts overtake it. So a client has at most 16 first handshakes under way,
takes the wanted nodes in a random order, and dials the rest ahead. A put waits for its turn for half its deadline at most.

These figures are from a model, not from TLS on real machines: 100 readouts, 200 nodes that each do one handshake at a time, 20,000
puts and a deadline of 5 s.

| Handshakes' work on each node | Unpaced: unsaved; dials | Paced |
|---|---|---|
| 0.5 s | 0; 20,000 | 0; 20,000 |
| 3 s | 0; 26,695 | 0; 20,444 |
| 4 s | 5,295; 30,023 | 443; 21,181 |
| 5 s | 11,997; 31,997 | 3,278; 23,511 |

The price: at 0.5 s the slowest put took 0.84 s against 0.51 s. Waiting 8 s for a first handshake instead of 2 s ended the repeated
dials, but left 186 puts unsaved at 3 s, and was dropped.
