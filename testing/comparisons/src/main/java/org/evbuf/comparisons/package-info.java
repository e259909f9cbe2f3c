/** The event-building job on Kafka and on Valkey, for comparison. */
package org.evbuf.comparisons;
