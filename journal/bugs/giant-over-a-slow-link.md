# Large events are never archived over a slow link

Status: fixed

**Found by** the libraries' fixer, a model, from a tester's lead.

**How it showed.** Behind a proxy that passed 12 Mbit/s, an archiver stored nothing in 154 s of one event of 100 MB. Nor did it store any of six of 12 MB, or the 100 small ones beside them. It logged that the node "doesn't answer".

**Cause.** The lead blamed the limit on a file's time, but no event got that far. There were four causes, one behind the other:

- The client heard only whole frames. A page of 4 MiB took 2.8 s, and after 2 s it hung up. That hit every worker and gateway too.
- Pages that were asked for together queued on the link, missed their deadlines, and still took their time.
- A file [counted as hung](archivers-disk-hangs.md) at under 4 MiB/s, though it waited for the link and not for the disk.
- The client renews a claim for ten minutes, which 900 MB would take.

**Fix.** Any byte that arrives on a link ends its silence. Once a page has taken over a second, the archiver asks for the next only when that has ended or is overdue. A file's time counts from its latest page. Each page of a giant renews its claim.
The 100 MB now take 78 s, and the six events 65 s.

**A cost that stays.** A page must still come within the deadline, which takes 7 Mbit/s at the usual 5 s. A slower link needs a longer `--timeout`.

**Cost.** A renewal for each page of a giant. After one slow page on a fast link, pages go one at a time until one is quick again.

**Tests.** `SlowLinkTest`, and in `ArchiverTest`: `pagesDoNotCrowdEachOtherOutOfASlowLink` and `aGiantWhosePagesAreSlowIsWrittenAtItsFirstAttempt`.
