/**
 * Which of a slot's two groups holds each range: the judges' rulings, and how owners ask for them.
 */
package org.evbuf.server.rulings;
