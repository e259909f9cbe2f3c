# A deleted data file is gone once no process has it open

Status: limit

Harm: loss

Meanwhile: run the command that the log gives before you end a process or reboot. Only deleting the files of most of a group's nodes loses anything.

**Found by** reasoning, with [the crash of a shared process](shared-process-drops-a-deleted-file.md).

**When.** Someone deletes a running node's file, and then the machine goes down, or both the node's process and its `evbuf server` end. A server that is told to stop ends its nodes, and the shipped systemd unit ends them when the server dies. A node that was started by hand or by `cluster start` has only its own process.

**Why no fix exists.** Linux frees a file that has no name when its last descriptor closes, and can't give it a name again. A second name, made in advance, is deleted by the same `rm -r`, or else keeps the room of a node that was removed on purpose. A copy needs time and a place, and [the path may lead to another disk by then](../decisions/file-in-place.md).
