# The rulings of open runs fill a small index

Status: fixed

Seed 186 at `0eec6c28` refused every put as `FULL`, in an empty buffer. It had an index of 64 KB for twelve replicas.

Each open run's rulings were charged at least 480 bytes in each replica, and only the run's close frees them. The runs themselves are not charged,
up to 16 of them, since they are part of what an empty node takes. Their usual rulings now count the same way.

On seven such nodes, 15 open runs without judges fit. With judges 4 did, and now 10 do. The rest of the difference is the larger run record.
A real node's index is thousands of times larger.

`StandInScenarioTest.theRulingsOfOpenRunsDoNotFillASmallIndex` shows it.
