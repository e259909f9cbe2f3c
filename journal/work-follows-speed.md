# Work follows speed

**Problem.** On 340 machines the late puts waited at nodes with 0.6 of the median's speed. Without loans, 15 machines no longer saved their first burst.

**Decision.** A slower home gives its stand-in a share of its ranges, by the intake's rate and backlog. A move that the stand-in has agreed to is given the time that its commits need.
