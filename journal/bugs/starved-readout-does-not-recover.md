# A starved machine's readouts didn't recover in a large cluster

Status: fixed

**Found by** [the full load on 400 nodes](../measurements/full-size.md#on-400-nodes).

**How it showed.** The host of one machine of the load took three of its eight cores. Its puts then ended `NO_MAJORITY` or `UNKNOWN` for the run's last 100 s, between bursts too.
Its process took over three cores where the others took 0.8, and it resent 5,000 segments a second. Nothing that was saved was lost.

The tester of long runs, a model, then showed it on one machine. A process with 4,000 TLS links was stopped for 2.2 s of every 2.5 s, for 12 s. For the next 40 s it left over three quarters of its puts unsaved.

**Cause,** from the code. `NodeConnection.sweep` takes the client's own pause for its nodes' silence, and hangs up. `DialPacer` paces only first dials, so the new handshakes outlast their 5 s and begin again.

`DialPacer` also counts for one client, and that process had 1,000. `SeedCheck` and a node's `PeerTable.resetIfSilent` made the same mistake about pauses.

**Fix.** Silence is timed by a clock that leaves the process's own pauses out (`DeadlineTimer.listenedMs`). A process has 64 key exchanges under way, or one for each address, and the newest goes first (`KeyExchangeTurns`).
Redials wait their turn as first dials do. A link that waits for its turn is not silent, and seeks no detour.
With 4,000 links none is now lost, and the last unsaved put ended within about 2 s of the pause's end.

**If the links really are lost,** their handshakes take what they take. After all four nodes were frozen for 4 s, that process saved 27%, 53% and 83% of its puts in three spells of 10 s, on one core of a crowded machine.
It made 80 to 180 handshakes a second. Before waiting links were excused, detours and new dials crowded those out, and it made no progress. A freeze [no longer loses them](frozen-cluster-costs-every-handshake.md).

The gateway's own checks count their runs and not time, so by reading they don't have the mistake. Its links to the nodes are a client's.

**Cost.** A client that is starved notices a dead node later. Beside 16 silent nodes, a redial may wait for half a deadline.

**Tests.** `SlowLinkTest.aClientsOwnPauseIsNoSilence` and `aSlowHandshakeLeadsToADetourUnlessTheClientItselfIsBusy`, `DialPacerTest.aClientThatHasLostAllItsLinksBeginsOnlyAFewHandshakes`, `KeyExchangeTurnsTest` and `PausedNodeScenarioTest`.
