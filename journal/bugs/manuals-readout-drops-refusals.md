# The manual's Java readout dropped refused fragments

Status: fixed

**Found by** the author of the list of promises, a model.

**How it showed.** A full buffer drains only if readouts resend. The example printed each refusal and went on, so a program that followed it left half-built events.

**Fix.** It resends until each fragment is saved, and throws on a final refusal. The page also claimed a writer's promises for Java's puts, while the section that it linked to listed the differences. It now says what those puts do.

**Test.** `ExamplesTest.theReadoutResendsWhatIsRefused`.
