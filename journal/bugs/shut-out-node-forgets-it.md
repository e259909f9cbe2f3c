# A node that was shut out forgets it at a restart, and saves puts

Status: fixed

The tester of the core, a model, found it in [the new fence](../decisions/salvage-fence.md). Three of four nodes missed a salvage, returned and were shut out. Then all restarted, the heir last. The three served a new gateway, and 50 of 200 puts got `SAVED` and were in no read.

A node knew only in memory that it was shut out. The fixer had left it so on purpose, so that the old disks could be salvaged if the new lineage died too. A dump serves that as well.

Now the node marks itself in its own map, and waits for a checkpoint of that before it goes idle. It is idle from every later start.

`ReturnScenarioTest.nodesThatWereShutOutStaySoThoughTheyRestartAlone` shows it.
