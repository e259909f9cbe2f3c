/**
 * {@code evbuf bench} and {@code evbuf demo}: run a workload with its faults, check every answer,
 * and report.
 */
package org.evbuf.bench;
