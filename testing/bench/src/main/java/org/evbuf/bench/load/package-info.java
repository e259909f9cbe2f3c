/** The readouts, workers and readers that apply a workload. */
package org.evbuf.bench.load;
