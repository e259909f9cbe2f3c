# No alert fires while a salvaged group has a single copy

Status: fixed

The operator's tester, a model, found it. Three nodes were salvaged to one, so every put was on one disk. The status had six groups short of a copy, but `evbuf_owned_groups_short_of_copies` was 0.

The metric compared a group's copies with its voters, of which a salvage leaves one. It now compares them with the cluster's number of replicas, as the status does.

`NodeEndpointTest.aGroupThatASalvageHasLeftWithOneVoterIsShortOfCopies` shows it.
