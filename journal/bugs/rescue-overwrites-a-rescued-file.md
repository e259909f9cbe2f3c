# The command that rescues a deleted file could overwrite a rescued one

Status: fixed

**Found by** a tester of [the fix for crashes](shared-process-drops-a-deleted-file.md), a model.

**How it showed.** Nodes started on empty files while other processes kept their deleted ones. The logged command put those back, and so replaced the empty files. The nodes then logged the same command for the empty files, and that destroyed all 300 saved fragments.

**Cause.** The command was a plain `install`, which replaces whatever is at the path.

**Fix.** It copies into a new folder beside the file, and then makes a hard link, which fails if a file is in the way. Both files then stay, and `evbuf inspect` reads either folder. No node can start on half a copy. A server also [no longer starts nodes](restarted-server-ends-a-keeper.md) beside a kept file.

`install --backup` was rejected: it would rename a running node's file, and that node could be restarted during the copy. Other words for an occupied path would be out of date by the time the command is run.

The command also failed for a path with an apostrophe, which it now quotes.

**Tests.** `DeletedDataExceptionTest`.
