/**
 * A claim from the call to its delete or keep. {@code ClaimScheduler} holds it as a {@code
 * PendingClaim} until {@code NodeSelector} names a node that offers events, and then sends the
 * request. Each grant becomes a {@code Lease}, which {@code LeaseRenewer} keeps alive and whose
 * actions {@code ActionBatcher} sends. {@code SlotScheduler} repeats this for a worker loop.
 */
package org.evbuf.client.core.claim;
