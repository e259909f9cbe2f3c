# A names file's total became a subdetector, and separators and quotes became parts of names

Status: fixed

Harm: wrong answer

**Found by** the tester of the public documents, a model, on 0.17.0.

**How it showed.** A first line `3 subdetectors` or a last row `Total,3` opened a run of four subdetectors, so no event was ever complete. `0 , tracker` gave the name `, tracker`, and `1 "ecal barrel"` kept its quotes. Names can't be changed.

**Cause.** Each row was read by itself, in either order and with a fall-back to spaces. A count is always the next free number, so the check for gaps passed it.

**Fix.** The file has one separator, of which spaces are the last choice, and one order of columns. A row that differs is refused by its line. So is a name with a stray separator, quotes or a comment, and a count that is written just like an entry, if its place or its label gives it away.

The fix at first skipped entries above the heading, as after a `sort`. Its tester, a model, found that, and they are now refused.

**What can't be told.** A last row `3,Gesamt` under `2,hcal` is an entry in every respect. `run open` prints how many subdetectors it read.

**Checked** with 93 forms of two files, as editors and spreadsheets save them: 73 gave the same names, 20 were refused, and none gave wrong ones. One of the refused, with numbers such as `1e0`, is sound.

**Test.** `NamesFileTest`. The tester's six files are now read rightly or refused.
