/**
 * The bare pipeline, a yardstick that moves only the bytes that event building must move. It has no
 * keys, index, claims, elections, flow control or recovery. See journal/decisions/one-large-run.md.
 */
package org.evbuf.bench.pipeline;
