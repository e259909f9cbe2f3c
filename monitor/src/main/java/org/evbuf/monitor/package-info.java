/** Turns nodes' reports into a diagnosis, and shows it as text, a web page and metrics. */
package org.evbuf.monitor;
