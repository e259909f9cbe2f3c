# A put of a subdetector that the run lacks stops a node

Status: fixed

In a run with stand-ins, an owner that knew no ruling on a range looked the fragment up in its event before checking the key. Subdetector 100 of a run that
has one ended the node with an `ArrayIndexOutOfBoundsException`. Every owner of a closed run knows no ruling, so a resend would have stopped the next owner too.
The client library refuses such a put itself, so it takes another program on the nodes' protocol.

`RowHolders` now leaves such a row to `PutHandler`, which answers `INVALID`. `UnruledInvalidPutTest` shows it.
