# 85. Five small faults of the command line, and a failed write blamed on the port

Status: fixed

**Found** by the archive and storage testers, both models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `archive --stream ,` took every stream | The split gave an empty list, which means all | In every list, a separator must follow an item | `RunControlTest.aListOfNoStreamsIsNotAllOfThem` |
| `slow` hid `DENIED` | It took every failure for silence | It passes that answer on | `RunControlTest.slowSaysThatARoleIsDenied` |
| `status --json` printed nothing with no node up | Its own error went past the code that prints refusals | It prints the refusal | `RunControlTest.aStatusThatNoNodeAnswersIsStillJson` |
| `replay --json 2 k` joined `2 k` | Any word after `--name` was taken for a value | Only an option that takes such a value is joined to a unit | `ValuesTest` |
| A sound file in SZIP was called damaged | The HDF5 library lacks that filter | The error says so, and how to convert the file. It still can't be replayed as it is | `ArchiveFolderTest.aFileInAFilterThatIsLackingIsNotCalledDamaged` |
| A failed write in a start gave "cannot listen" | The node had stopped before it listened | The start reports why it stopped | `NodeStartTest` |
