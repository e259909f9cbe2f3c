# A replica that was moved away frees the last copy after its group has stopped

Status: fixed

A fixer, a model, found it in the simulator, when salvages began with the controller. A learner was dropped from its group while it was cut off. The two voters that had the payloads were then lost. The learner returned, saw in the map that it was no member, and freed the only copies before the salvage.

`Replicas.discardIfLeftOut` went by the map and by any voter's log. Both showed only that the voters had once held the payloads. It now waits for the answer of an owner, which costs a round trip.

`SurvivorsScenarioTest.aLearnerWhoseMoveWasCalledOffIsAsked` shows it. It has not been run on real processes.
