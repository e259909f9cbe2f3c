# A screen before the codec

## The problem

[Two frames exhausted a node's heap](../bugs/a-few-frames-exhaust-a-nodes-heap.md), from a role that might not send them at all. The limits were checked by records and handlers, after the objects had been made.

## The design

`@AtMost` and `@Within` put a bound beside each list and quantity of a request. `Screen` walks a frame by the same rules as the codec, and makes no object. It stops at a kind that the role may not ask for, or at the first part past its bound. It also adds up what heap the call would take, since the bounds of lists within lists multiply.

The call then gets `DENIED` or `INVALID`, with the part's name, and its link goes on. A frame that is in no layout still ends its link.

Each bound admits all that 0.17.0's clients send. Numbers that only name something have none, and `RequestBoundsTest` lists the few others for which any value is safe.

## The options

These were weighed by reading.

| Option | Why not |
|---|---|
| Bounds in the codec's own layouts | Runs' settings, actions and nodes are stored too. A bound that some old file exceeds would keep it from opening. The former layouts would need bounds as well, where the screen just refuses them |
| A small frame for all but puts | A list of held batches may need the whole frame, and a small one still grows tenfold |
| Catching what a turn throws | The node's state may be half changed by then |

## Calls that wait

A link may have 4,096 calls under way, and a node 16,384 links, so bounded calls could still add up. They now share 24 MiB. A link may take as much as it leaves free, as in [the memory budget](memory-budget.md), and always has 4 KiB. Puts with one sender and actions are counted elsewhere, and pass at no cost.

## The cost

The screen repeats the codec's rules in some 100 lines. The simulator's nodes have it too, so a stock call that it misread would fail every seed.
