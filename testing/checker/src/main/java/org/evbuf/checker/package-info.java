/**
 * The rules that both the simulator and the benchmark hold clients' answers against. Each keeps its
 * own record, and shows it to {@link org.evbuf.checker.Rules} as claims, put outcomes and a clock.
 * The audit shares nothing with them, so that a mistake here can't hide a fault from it too.
 */
package org.evbuf.checker;
