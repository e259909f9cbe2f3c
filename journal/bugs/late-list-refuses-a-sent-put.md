# A former owner's late answer gives `FULL` for a fragment that is saved

Status: fixed

**Found by** reading the client, and then shown with fake nodes. No release had it, and no run on real processes met it.

**How it shows.** An owner answers a readout's list with `FULL`, but freezes before the answer leaves. Its successor takes some of the batch's events and puts the others off, so the client splits those off, and sends them later. If the first answer arrives while they are under way, their callers hear `FULL`. That breaks `REFUSAL`.

**Cause.** The client asked whether the listed batch was under way, though the puts had left it.

**Fix.** A batch ignores the answers to lists that were made before it was split.

**Test.** `PutCreditTest.aFormerOwnersLateAnswerToAListRefusesNoPutThatWasSplitOffAndSent`.
