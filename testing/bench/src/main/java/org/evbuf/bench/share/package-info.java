/** Takes one share of the clients through a workload, in this process or another. */
package org.evbuf.bench.share;
