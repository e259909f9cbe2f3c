package org.evbuf.server.raft;

import java.util.List;

/**
 * An entry of Raft's own, which says who has joined or left the writing of the log. See {@link
 * History}.
 *
 * @param present these have shown that their logs are the owner's
 * @param absent these may lack any later entry
 * @param trail the low bits of the digests of the entries just before it, if anyone is absent
 */
public record RollCall(List<Long> present, List<Long> absent, List<Integer> trail) {}
