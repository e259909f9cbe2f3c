# A filter's credentials can delete kept events, which the ledger counts as archived

Status: fixed

**Found by** a review of 0.16.0, a model.

**How it showed.** Any farm machine could claim with `KEPT` and delete, by one wrong option. The event was then in no file.

**Cause.** Filters and archivers shared the worker's role.

**Fix.** [Archivers have a role of their own](../decisions/archivers-role.md), and neither role reaches the other's claims.

**Tests.** `AccessTest.neitherFiltersNorArchiversReachTheOthersEventsThroughAGateway` and `norAtTheNodes`, `SecuredClusterTest`, and the upgrade's two in `CredentialsFolderTest`.
