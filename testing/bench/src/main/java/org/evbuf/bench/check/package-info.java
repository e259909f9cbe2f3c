/** Checks a benchmark's recorded history against the promises. */
package org.evbuf.bench.check;
