# After a salvage that was cut short, the status says to bring nodes back that are up

Status: fixed

The operator's tester, a model, found it. An heir died between its naming and its start, and then all the group's nodes came back. The group stayed stopped. The status said to bring its nodes back, and to salvage only if their disks were lost.

It went by the logs alone. It now sees in the map that an heir was named and hasn't begun, and says to run the salvage again. That the group needs this is [a bug of its own](salvage-cut-short-needs-repeating.md).

`SalvageFindingsTest.aSalvageWhoseHeirNeverBeganIsToBeRepeated` shows it.
