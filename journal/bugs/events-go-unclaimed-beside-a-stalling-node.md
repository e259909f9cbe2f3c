# Saved events go unclaimed beside a dead node and one that crawls or stalls

Status: open

Harm: stall

Meanwhile: Bring the dead node back, or give the stalling one its processor.

**Found by** the testers of 0.17.0, models. In one run of four, `crawl.json` left 512 events unclaimed for over 35 s, and its slow node never found itself starved. With a node that was stopped for 2.6 s at a time, 300 events took 90 s, with gaps of 20 s.

**Causes.** The first was known. The others showed in the simulator once it was mended, and each stopped a group for as long as the test waited. Which of them held the 512 is not shown.

1. **Peers were patient only with a node that called itself starved.** One that runs for 0.3 s between its stops never does. So owners stepped down after 1 s, and it kept the groups that it won.
2. **The owner sent its entries to the dead follower.** Once the slow one lagged by a second, neither kept up, and the one with the shorter wait was chosen. A dead node tells of no wait. The slow one then got nothing, and so lagged for ever.
3. **Links were closed after 2 s of silence.** A new one takes the slow node several turns, and a handshake may last 5 s. It was then heard, but heard nothing.
4. **The sound node took itself to have been away.** Of three nodes it heard nobody during each stop, so it asked whether it had missed a salvage, and served nothing meanwhile. The next stop came before the answer, or before the end of its wait.

**Tried, and undone.** In edb136b8 [peers judged by the silences that they saw](../decisions/crawling-member.md#peers-judge). That ended these stalls in the simulator, but [it lost confirmed puts](former-majority-saves-after-stalls.md). Two things were unsettled even with it.

- The 512 unclaimed events were never reproduced. All four runs at half scale finished every event, but so did all three of the old build.
- On real processes, a member that ran for 30 ms after each stop of 2.6 s made elections take 20 to 40 s.

**Test.** Five tests of `StallingMemberScenarioTest` are expected to fail. In edb136b8 it has 18 combinations of roles and times, which all fail without that commit's rules.
