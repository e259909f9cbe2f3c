# A readout's row says "ok" while its puts for a stopped group wait or fail

Status: open

Harm: misleading

Meanwhile: go by the finding that groups lack a majority, and by the readout's own log.

**Found by** a model, in trying the status page of 0.16.0.

**How it shows.** On seven nodes, with `--range-width 512 --max-stopped 25%`, two nodes of the current range's group are killed under a Python writer. 150 fragments wait in the writer until those are back. The status says that puts may wait, but not how many or whose, and `evbuf readouts` calls the readout "ok".

**Cause.** A readout's row has only what owners have seen, and these puts reach none. Clients do tell any node of failed puts, but without a name, and leave out those that a writer will resend.

**What is left to try.** The readout's name and its waiting puts in `NoteRefusals`, at a new level.

**Test.** `ReadoutsTest.aReadoutIsNotOkWhileItsPutsReachNoOwner`, which is expected to fail.
