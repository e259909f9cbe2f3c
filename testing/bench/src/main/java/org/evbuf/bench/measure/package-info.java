/**
 * Small programs that each measure one cost. The manual gives their commands beside their figures.
 */
package org.evbuf.bench.measure;
