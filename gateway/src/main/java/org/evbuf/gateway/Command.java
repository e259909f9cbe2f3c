package org.evbuf.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One command as it was received.
 *
 * @param bytes what it holds of the gateway's memory, to be returned once it is answered
 * @param refusal if not null, it was read past and not kept, and this is its answer
 */
record Command(List<byte[]> words, long bytes, @Nullable Result refusal) {}
