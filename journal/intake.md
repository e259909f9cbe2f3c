# The intake

## The question for separate machines

On one host, three nodes on one core level off with the intake where 0.16.0 saves nothing whole. But compilers and neighbours share that core, and loopback hides the cost of a packet.
Does `starved-15` leave fewer puts unsaved on 15 two-core machines, and what does each change give alone?
