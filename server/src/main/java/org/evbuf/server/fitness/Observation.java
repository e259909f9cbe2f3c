package org.evbuf.server.fitness;

import java.util.List;
import java.util.OptionalLong;
import org.evbuf.protocol.Fitness;

/**
 * All that a node's {@link Assessor} goes by, at one moment.
 *
 * @param neighbours what the living nodes that share a group with it say of themselves
 * @param justHeard those of them that said so too recently to have missed a change that all share
 * @param diskBusyMs how long its disk has been at one sync or read
 * @param congestedBytesPerS what its data links carry, if a group's entries queue on them
 * @param fault the worst of what needs no comparing
 */
public record Observation(
    Supply own,
    List<Supply> neighbours,
    List<Supply> justHeard,
    long diskBusyMs,
    OptionalLong congestedBytesPerS,
    Fitness.Reason fault) {}
