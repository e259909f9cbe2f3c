# A `--ship` command that exits with 0 after a failed upload loses its file

Status: limit

Harm: loss

Meanwhile: make the upload the command's last step, or end with one that checks it.

**Found by** the tester of outside tools, a model.

**How it showed.** With the storage down, `upload && rename; echo done` had 100 events deleted. Bash's `-e` exempts all but the last step of an `&&` list.

**Why no fix exists.** Only the command knows the storage, so its word is all that evbuf has. Failing at any failed step would refuse right commands, such as one that retries, or tests whether a folder exists.
