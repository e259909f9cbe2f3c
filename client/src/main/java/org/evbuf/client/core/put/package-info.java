/**
 * A put from the call to its answer. {@code PutAccumulator} takes it from the caller's thread as a
 * {@code PendingPut} and adds it to its group's {@code PutBatch}, which a {@code GroupSender}
 * carries to the owner. A put that can't be sent in time is first compared with what is saved
 * ({@code PutComparison}). Beside them are a readout's other two concerns: the busy signal, and the
 * report of its refused puts.
 */
package org.evbuf.client.core.put;
