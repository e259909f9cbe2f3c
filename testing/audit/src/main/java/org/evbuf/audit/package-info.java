/**
 * Checks the promises from outside, on real processes. It shares no rule with the simulator or the
 * benchmark, so that a mistake in theirs is not repeated here.
 */
package org.evbuf.audit;
