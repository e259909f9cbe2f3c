# A delete gets `FULL` just as its group's stop ends

Status: open

**Found by** seed 14013249, at `2af78177` and at `1c802ab5`.

**How it shows.** A group is stopped until an operator declares a node lost. 0.4 s later a delete with a deadline of 300 ms ends in `FULL`, on nodes that are 12% full. The checker allows that only around an overload.
The refusal loses nothing, and the delete can be repeated.

**Cause.** Not traced. The delete may have waited at the new owner behind all that clients sent again, in which case the checker's idea of an overload is too narrow.

**Test.** None yet: `tools/simulate --trace 14013249`.
