/** Turns a run's records into figures and a verdict. */
package org.evbuf.bench.report;
