# A mover can't tell whether a copier has yet to fill some tables of a file from 0.13.0 or earlier

Status: limit

Harm: loss

Meanwhile: copy such a file in under a name that doesn't end in `.h5`, and then rename it.

**Found by** the archive's fixer, a model, by reading the code.

**When.** A copier with several streams has written every fragment, result and header, and pauses with a hole that lies wholly inside a table such as `streams` or `filter_attempts`. No fragment is lost.

**Why no fix exists.** Those files have no CRC of these tables, and zeros are valid in them. So the unfinished file equals a possible finished one, and its copier may run on another machine. [Newer files](mover-takes-a-half-filled-file.md) have the CRCs.
