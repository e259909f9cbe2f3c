# Every user can read archives and dumps

Status: fixed

**Found by** the tester of outside tools, a model.

**How it showed.** With the umask 022, archived, moved and dumped files had the mode 644, in open folders.

**Cause.** Only a node set the modes of its files.

**Fix.** Dumps, and folders that evbuf makes, are their owner's alone, with all that they hold. In a folder that an operator has opened to others, the umask decides.

**Cost.** Readers under other accounts need a folder that was made for them.

**Test.** `AccessTest`.
