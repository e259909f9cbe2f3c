# Direct against buffered I/O

`ChannelFile` has both paths, since some file systems refuse direct I/O. Forcing the buffered one, in single 10 s runs of
`steady` at 3,000 events/s on the busy machine:

| | Server CPU, ms per event | Put p50 / p99, ms | Bytes written per payload byte, as the kernel counts | Load average |
|---|---|---|---|---|
| **Direct** | 1.10 | 31 / 114 | 3.07 | 51 |
| Buffered | 1.26 | 14 / 38 | 15.7 | 26 |

The waits favour buffered I/O, but the machine was half as loaded then, so they settle nothing. The 15.7 is the process's
own count. It may charge a whole large page for each small write; the device's counters were not checked.

By fio, with three writers and a sync after each MiB, the same disk took 1,960 MB/s direct at 15% of a core each, and
1,370 MB/s buffered at 61%. The second is 5,600 events/s at three copies, which is below what evbuf reaches. Direct I/O stays.

`O_DSYNC` was not tried. The sync call is 1.2% of a loaded node's profile, and a round with several writes would flush for each.
