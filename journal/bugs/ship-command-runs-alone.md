# A `--ship` command that hangs on one stream's file holds up the others until its timeout

Status: limit

Meanwhile: Give a stream whose destination is unreliable its own archiver, with `--stream`.

**Found by** a developer, a model, while fixing [the case of a volume](hung-stream-delays-the-others.md).

**Why no fix exists.** Since 0.13.0 the manual has promised that the command runs for one file at a time, and that it has until `--ship-timeout`. So a command may use one temporary name for all files.
A second one beside it could then mix two files, and both would exit with 0. Ending the first early would fail every upload that needs its time. So no other file can be shipped until it ends.

At first others waited for three or four timeouts in a row, as a tester, a model, showed. A stream now rests after such a failure, while the others get as much time as it cost them. `BatchWriterTest.anUploadThatTimedOutIsNotTriedAgainBeforeAnotherStreams` checks that.
