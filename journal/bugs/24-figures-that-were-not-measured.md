# 24. The documents say more, or other, than was measured

Status: fixed

**Found by** an audit of the documents, by a model.

**How it showed.** The README gave an older run on 500 nodes, "two runs of three" where the page had three, and a stray of 12 s that no page had. docs/scale.md called the stalls' causes fixed, though stalls remain.

**Cause.** The pages were measured anew, and the README's copies of their figures were not replaced.

**Fix.** The README has the pages' figures, and says that the one whole run on 500 nodes was of an earlier commit and left 75,200 puts unsaved.

**Tests.** None: it is text.
