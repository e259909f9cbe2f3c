# Where the time goes at the full size

## The question

Fifteen machines can't show what 400 links to each of 340 nodes cost, nor how long the slowest of 500 machines holds up the rest.
On the most machines that can be had, with the intake and without loans: how long does each phase of `halden-80s` take beside its limit, what do the machines do meanwhile, and why are the last ones last?
