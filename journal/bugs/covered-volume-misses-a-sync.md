# A power cut just after a volume was briefly moved or covered can undo a file's rename

Status: open

Harm: loss

Meanwhile: Stop archivers and movers before you move their volume, or mount anything over it. After such a power cut, copy what is in `.partial` before you start them, as the file may be whole there.

**Found by** reasoning, with [a mount that keeps its id](moved-mount-keeps-its-id.md). It was not seen.

**When.** The volume is moved or covered after a file's rename, and is back before the archiver's last look. The folder that shows meanwhile has the same subfolders, and so takes their syncs. Then the power fails before the kernel has written the rename by itself.

**Why it stays.** Java can't sync a folder relative to an open one, and doesn't tell a channel's descriptor. A draft is found among the descriptors by its unique name, which a folder lacks. Native calls could end this.

**Test.** None: it takes a real power cut.
