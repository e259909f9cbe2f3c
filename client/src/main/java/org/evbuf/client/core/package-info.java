/**
 * Assembles a client from the packages below, and implements the public API on them. None of them
 * has a thread, socket or clock of its own, so the simulator runs the same code. Each uses only
 * those after it: {@code claim} and {@code put}, {@code read}, {@code routing}, {@code rpc}.
 */
package org.evbuf.client.core;
