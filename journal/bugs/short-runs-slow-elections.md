# Beside a dead node, a member that runs only for moments makes elections take 20 to 40 s

Status: open

Harm: stall

Meanwhile: Bring the dead node back, or give the stalling one its processor.

**Found by** the fixer of [events-go-unclaimed-beside-a-stalling-node](events-go-unclaimed-beside-a-stalling-node.md), a model, as what that fix leaves.

**How it shows.** Of three nodes one is dead, and another runs for only 30 ms after each stop of 2.6 s. On real processes the elections then take 20 to 40 s. A group without an owner serves nothing.

**Cause.** Not traced. Every vote and commit needs the slow member, and a group commits only once in each of its runs.

**Also unsettled by that fix.** [The decision](../decisions/crawling-member.md#peers-judge) has the figures of `crawl.json` at half scale.

- Its 512 unclaimed events were never reproduced. All four runs finished every event, but so did all three of the old build.
- Two of the four had puts of 2.6 and 3.4 s, where the old build's worst was 1.5 s.

**Test.** `StallingMemberScenarioTest.everyGroupHasAnOwnerWithinThreeShortRuns` is expected to fail. It shows a milder form: the last group has an owner after 10.5 s, which is four of the slow one's runs.
