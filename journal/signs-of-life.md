# What a starved node spent its time on

**Questions for separate machines.** Do the changes below also help nodes whose network is their limit? And is the flow control fit for a large run, on 60 nodes? One host can't say: its loopback costs nothing.
