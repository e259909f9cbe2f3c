# The targets of flow control on one host

**Question.** Does an overload level off on real processes, and what do [the intake](../decisions/intake.md), [the ladder](../decisions/ladder.md) and [shedding](../decisions/shedding.md) cost at low rates?
**At `e99fd08d` it levels off at about half of the capacity, where 90% was the aim. No target holds in every run.** No report has a violation.
Later commits weren't measured, among them `07417a81`, which changes an overload's onset.

All ran on otherwise idle virtual machines with 32 AMD EPYC cores and Java 17, a fresh one for each series. A cell lists its runs in order.

## The targets

C is the capacity in a closed loop. The first five rows are of the quieter series below.

| | Target | `e99fd08d` | Verdict |
|---|---|---|---|
| Saved whole at 1.3 C; at 2 C | 90% of C | 59 to 68%; 35 to 58% | Missed by 22 to 55 points |
| Puts in doubt | None | 2,800 to 10,100, or 0.2 to 1.8% of the unsaved | Missed |
| Saved fragments in whole events | 99.9% | 83 to 93% | Missed |
| Unread in a node's sockets | Under 1 s | 0.58 to 1.14 s | Holds in five steps of six |
| Bytes received over those saved | 1.05 | 1.054 to 1.056; 1.07 to 1.14 | Missed. It counts headers, which make 1.02 without an overload |
| Normal service after 2 C | 2 s | 4.6 to 14.7 s | Missed |
| 0.85 C after a late farm | It drains, and no put is refused | It drains in six runs of six. Four refuse puts | Half met |
| Put p99 on `steady` | No worse than 0.16.0 | 14.7 to 17.2 ms, against 13.2 to 14.7 | Missed by 13% |

## The curve

    ./evbuf bench workloads/curve-9.json --curve --factors 1.3,2 --data /dev/shm/bench

The start, `6a3173a6`, is not 0.16.0: it already has the intake and the ladder. To save time the two ran at once, and not in turn, on separate cores that they swapped for the second run.

**The quieter series** had only these two clusters, with ten cores each, two of them the nodes'.

| | `6a3173a6` | `e99fd08d` |
|---|---|---|
| C, events/s | 499; 753; 751 | 919; 897; 999 |
| The closed loop afterwards | 945; 705; 776 | 1,019; 974; 939 |
| **At 1.3 C:** whole events a second | 595; 150; 882 | 627; 529; 629 |
| The same, % of C | 119; 20; 117 | 68; 59; 63 |
| Puts in doubt | 0; 21,452; 0 | 10,094; 2,959; 4,190 |
| Saved fragments in whole events, % | 99.9; 61.6; 99.6 | 93.4; 90.3; 90.1 |
| Unread, s | 0.64; 1.69; 0.52 | 0.71; 0.82; 0.58 |
| Received over saved | 1.053; 1.369; 1.028 | 1.054; 1.056; 1.055 |
| **At 2 C:** whole events a second | 395; 98; 146 | 533; 315; 473 |
| The same, % of C | 79; 13; 19 | 58; 35; 47 |
| Puts in doubt | 3,917; 58,556; 45,402 | 2,782; 5,427; 4,927 |
| Saved fragments in whole events, % | 86.7; 63.9; 58.4 | 88.8; 82.8; 89.3 |
| Unread, s | 1.40; 6.31; 3.43 | 0.71; 1.14; 0.94 |
| Received over saved | 1.206; 1.955; 1.588 | 1.071; 1.138; 1.091 |

**The crowded series** came first. It had seven cores for each, and the three clusters of the next section beside them.

| | `6a3173a6` | `e99fd08d` |
|---|---|---|
| C, events/s | 285; 562; 637 | 514; 728; 701 |
| The closed loop afterwards | 387; 784; 636 | 926; 1,059; 855 |
| Whole at 1.3 C, % of C | 129; 112; 37 | 57; 52; 57 |
| Whole at 2 C, % of C | 28; 25; 13 | 53; 60; 55 |
| In doubt at 1.3 C | 0; 533; 30,352 | 9,019; 18,584; 18,648 |
| In doubt at 2 C | 65,740; 17,636; 16,013 | 2,974; 5,031; 1,993 |
| In whole events, both steps, % | 45 to 100 | 86 to 96 |
| Unread, both steps, s | 0.73 to 4.73 | 0.66 to 1.09 |
| Received over saved, both steps | 1.02 to 1.65 | 1.08 to 1.11 |

**C is rough.** Closed loops of one run differed by up to twice, so a share over 100% means that C came out too low. The start's good runs at 1.3 C were hardly overloads.
Still, one of them saved 882 of 977 events a second, more than `e99fd08d` saved of any overload. At 2 C the new code saves more whole events a second in every pair.

**Why it misses,** as far as the reports show. No profile was taken.

- An event saved whole at 1.3 C costs the nodes 3.4 to 4.2 ms of CPU, where C allows 2.0 to 2.2. What they spend on the unsaved is in that figure.
- Workers fall behind. In the first 32 s at 1.3 C they finish 35 to 51% of C, and 5,500 to 9,100 events wait at the end. A ready event waits 22 to 23 s for its claim at p99.
- The rate swings. Most steps begin near C and then sag for several seconds, and in one no event was saved whole for 2 s.
- Ownership is not the cause: these steps had no handover and no false election. In the quieter series the load was at most 22 ms late at p99.

## Again, before 0.18.0

The build was [as `f2259b5e9`](heavy-readout.md#runs-on-32-cores-alone), with claims that yield at 700 ms. Three clusters ran `--factors 2` at once on a quiet host, with ten cores each. The table's other rows were not measured again.

| At 2 C | Three runs | Verdict |
|---|---|---|
| C, events/s | 870; 793; 925 | |
| Saved whole, % of C | 43; 45; 42 | Missed by 45 to 48 points |
| Puts in doubt | 12,900; 6,668; 6,106 | Missed: 0.4 to 0.8% of the unsaved |
| Saved fragments in whole events, % | 86.5; 88.1; 87.9 | Missed by 12 to 13 points |
| Unread, s | 1.17; 1.59; 1.30 | Missed by 0.2 to 0.6 s |
| Received over saved | 1.12; 1.11; 1.10 | Missed by 0.05 to 0.07 |

None collapsed, and none saved more than at `e99fd08d`. More lay unread than then; no unchanged build ran beside them. No profile was taken. The likely cause is still [the lists and forecasts of 400 readouts](../decisions/signs-of-life.md#it-still-saves-only-60-of-c), on nodes with a fifth of a core.

The [mass resend](../bugs/mass-resend-overloads.md) passed its one run at `96038c290`, on four cores: all was saved, with 1.0 times its size on the wire, and another client waited 1.07 s at most.

## After an overload, and after a late farm

These are `curve-9` at `e99fd08d` in the crowded series, each with six cores and its own C.

    jq '.seconds=45 | .runs[0].burst={period_s: 45, on_s: 30, factor: 1.3333}' workloads/curve-9.json > w.json   # --factors 1.5
    jq '.seconds=60 | .workers.start_s=5' workloads/curve-9.json > w.json                                        # --factors 0.85

| 2 C for 30 s, then 0.5 C | |
|---|---|
| C | 713; 779; 686 |
| Finished a second in the overload | 129; 124; 193 |
| Until the last unsaved put, s | 13.3; 14.7; 4.6 |
| Puts in doubt | 116,153; 241,310; 17,094 |
| Unread, s | 5.2; 7.4; 1.4 |
| Received over saved | 2.77; 2.74; 1.19 |
| The load's own lag at p99, ms | 320; 254; 54 |

**The first two runs collapsed,** as the curve's steps at 2 C never did. Their load was short of CPU, and 2 C was their first overload. Whether either is the cause is open.

| 0.85 C, with the farm 5 s late | In memory | On a disk |
|---|---|---|
| C | 614; 788; 699 | 577; 727; 709 |
| Backlog at the end | 133; 32; 21 | 0; 0; 346 |
| Puts refused | 9,629; 0; 4,706 | 270,016; 0; 15,003 |
| Puts in doubt | 1,843; 0; 6 | 64,783; 0; 1,791 |
| Events saved whole, % | 98.7; 100; 99.4 | 69.0; 100; 98.6 |

Only the second run on a disk was lossless; the second in memory had a put of 2.03 s. The worst had 32 handovers, and its closed loops had swung from 667 to 488.

## Low rates, in turn with 0.16.0

`steady` ran on a disk and `main` in memory, at once and on 16 cores each. All twelve runs were `ok`.

| | 0.16.0 (`9de33592`) | `e99fd08d` | Medians |
|---|---|---|--:|
| `steady`: nodes' CPU, ms an event | 1.87; 1.76; 1.74 | 1.95; 2.07; 1.90 | +11% |
| Clients' CPU | 1.00; 0.95; 0.93 | 1.08; 1.12; 1.04 | +14% |
| Put p99, ms | 14.7; 13.6; 13.2 | 15.3; 17.2; 14.7 | +13% |
| `main`: nodes' CPU | 1.86; 1.90; 1.89 | 1.79; 1.84; 1.81 | −4% |
| Clients' CPU | 1.23; 1.25; 1.24 | 1.26; 1.30; 1.28 | +3% |
| Put p99, ms | 23.0; 23.0; 23.5 | 26.3; 28.1; 26.8 | +17% |
| Longest put, ms | 56; 58; 73 | 120; 69; 117 | |

The virtual cores waited 33 to 63 s in all for the host in the new code's runs, and 9 to 17 s in the old's. That may be part of the difference, or a result of it.

## The stock workloads, once each

`full`, `faults` and `./evbuf demo` are `ok` on a disk. **`small` and `large` are not,** in memory and with the machine to themselves.

| | `6a3173a6`, on another machine | `e99fd08d` |
|---|---|---|
| `small` | Stopped unfinished after 110 s. By its 25th second, 25 million puts had been refused | 212,106 `FULL`, 9,615 `NO_MAJORITY` and 9,535 in doubt, from 1 to 6 s after the kill. The longest put took 5.1 s, and 459,000 events were unclaimed at the end |
| `large` | 110 `FULL` | 130 `FULL`, all as the first burst ends and the farm starts |

In `small`, puts already took over 1 s in the first burst, before the kill. An event cost the nodes 0.16 ms, against 0.11 to 0.12 in 0.13.0, when it was `ok`.
`large` [wasn't `ok` then either](../decisions/ranges-by-size.md#the-workload-is-still-not-ok).

**Not measured:** three quick nodes; the curve, `small` and `large` on 0.16.0; and each change taken out alone.
