/**
 * Runs a workload on separate machines. Each has an agent, which runs a node or a share of the
 * load, and the first of the load's machines also coordinates them.
 */
package org.evbuf.bench.farm;
