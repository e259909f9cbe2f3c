# After a salvage, a saved put can be on one disk while other nodes stand by

Status: open

Harm: loss

Meanwhile: after a salvage, hold the trigger until `evbuf cluster wait` returns.

A reviewer, a model, found it in the journal. The heir stays the only voter while a survivor is silent, or while it lacks room. It answers `SAVED` all that time, even with healthy nodes to spare, so the loss of that one disk loses those puts.

It could refuse puts until it has a second voter, or take voters on before it has gathered. Neither has been tried.

`SurvivorsScenarioTest.aPutThatIsSavedMeanwhileIsOnTwoDisks` shows it. It has not been run on real processes.
