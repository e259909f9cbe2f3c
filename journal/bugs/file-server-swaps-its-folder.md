# A file server that swaps its folder back and forth within one file can hide that file

Status: limit

Harm: loss

Meanwhile: let the server export the folder only while its volume is mounted, as NFS does with the option `mountpoint`. Hidden files show again when the volume is unmounted.

**Found by** reasoning, with [a volume that goes and returns](volume-that-goes-and-returns.md). It was not seen.

**When.** The archiver's own mount stays, while the server's volume goes and returns twice, each time between the right two calls. The server must find files by their paths, and not refuse the old handles.

**Why no fix exists.** Only [the marker](../decisions/absent-volumes.md#every-folder-has-a-marker) tells the server's two folders apart, and no call both looks at it and writes. Such a server may answer each call from either folder.
