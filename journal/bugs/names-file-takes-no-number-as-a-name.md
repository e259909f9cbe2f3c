# A names file is refused if a subdetector's name is a number

Status: fixed

Harm: stall

**Found by** a tester of 0.17.0, a model.

**How it shows.** A file with the lines `name,id`, `1,0` and `0,1` is refused, and the error asks for the headings that it has. No run is opened.

**Cause.** The reader tells a name from its number by its not being one, even where headings say which is which.

**Fix.** Headings now decide the columns, as part of [one reading for the whole file](names-file-is-misread.md).

**Test.** `NamesFileTest.aNameUnderItsHeadingMayBeANumber`.
