# Names and labels

## The problem

Shifters were told of "subdetector 2", a file didn't say how its run was configured, and run control in C++ or Python couldn't ask for runs or the status.

## The design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where they are kept | In the map only | In the settings: every replica of every group would keep them for good. The price is that a controller that forgets a run can't restore them |
| Many runs | A page of the map has each list of names once, and records share one string | A copy in each record: 200,000 runs with 8 KB of names would take 1.6 GB of heap |
| The file | A number and a name on each line | Names alone: a heading would shift them all by one, without a sign |
| In a dump | Absent | It was built, but a node's copy of the map is on its disk only from the next checkpoint, so a young run's dump lacked them |
| `EV.STATUS` | The monitor's own diagnosis, as a sentence and JSON | Raw reports: each library would need the diagnosis again |

A record can now take 36 KB, so an edit that marks runs closed is bounded by bytes, as operators' edits are, and no longer by a count.

Of 46 forms of one names file, such as spreadsheets and editors save, 37 gave the same names, and none gave wrong ones. The other 9 were damaged, and were refused with their cause. A further column was refused at first, and is now read by its heading.

## Times

Milliseconds for a call, as the median of 7, with the slowest in brackets. Three nodes and the gateway shared four cores of a busy host, with up to 56 such runs. "Most" is 4,096 names in 32 KB, and a label of 4 KB.

| Names | | Open | One run | List | Status | End at an event |
|---|---|--:|--:|--:|--:|--:|
| 3 | Java | 19 (53) | 4 (77) | 3 (11) | | 32 (76) |
| | Gateway | 21 (29) | 2 (20) | 2 (2) | 15 (22) | 33 (43) |
| | C++ | 14 (17) | 2 (17) | 3 (6) | 18 (423) | 17 (33) |
| | Python | 14 (25) | 2 (11) | 4 (6) | 12 (21) | 21 (31) |
| Most | Java | 66 (77) | 2 (150) | 2 (2) | | 81 (101) |
| | Gateway | 77 (89) | 3 (36) | 1 (2) | 16 (17) | 72 (77) |
| | C++ | 81 (93) | 4 (69) | 3 (5) | 21 (28) | 66 (82) |
| | Python | 85 (108) | 15 (116) | 6 (6) | 25 (26) | 78 (92) |

No language stands out. The gap is the 50 ms that the longest list adds to each order on its run, probably since each edit carries the whole record, and every node checks and packs it again. That was left as it is, and not tried on many nodes, or with a map full of different lists.
