/** What the load records as it runs, and the files that hold it. */
package org.evbuf.bench.record;
