# How the work for 0.12.0 came together

Eight changes were first merged after only their nearest tests. Together, at `2e324330`, they failed 23 tests, so the code went back to `7f433e82`.
Most failures came from one of them, the five voters. The rest returned without it, and then the whole suite, fresh seeds and [an independent audit](../measurements/audit.md) found
what no feature's own tests had: five wrong answers where the features meet, each now in [the list of bugs](../bugs/README.md).

These were left in history:

| Work | Commits | Why |
|---|---|---|
| Five controller voters, and a signal for a slot without judges | `6692b1ee`, `b93d420f` | Salvage scenarios fail |
| [Tighter credit](standing-credit.md) | `6105d9b6`, `9a059ae3`, `77a17380` | It refused more puts on real machines |
| [Log copies off the loop](deferred-copies.md) | `323bc6a2` | No clear gain |
| [Repairs that wait for room](repair-waits-for-room.md) | `ce01c411` | Bug 11's test still failed |

**A wrong guess.** Seed 3 of `OverloadModelTest` finished 1,999 events a second, where 2,132 are demanded. That was blamed on the [proportional rest](../measurements/full-size.md), which `43a96f25` took out.
The seed then failed with the very same numbers. It passes in the release, but no change aimed at it: any change deals the seeds anew. So it is a sample of [bug 3](../bugs/03-collapse-near-capacity.md), and `8874d6d2` reproduces it.
