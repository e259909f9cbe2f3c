package org.evbuf.server.request;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.Invariant;

/**
 * The heap that clients' decoded calls hold while they are under way. A link may take as much as it
 * leaves free, so one that hoards is refused before the others are.
 */
final class CallBudget {
  private static final int LIMIT_BYTES = 24 << 20;

  /** Each link may always have a few small calls under way. */
  private static final int LINK_BYTES = 4 << 10;

  /** A larger call needs no more than this to be free, or none could ever go. */
  private static final int LARGE_BYTES = LIMIT_BYTES / 4;

  private static final class Account {
    long bytes;
  }

  private final Map<ClientSession, Account> accounts = new HashMap<>();
  private long heldBytes;

  boolean fits(ClientSession link, long bytes) {
    return accountOf(link).bytes + Math.min(bytes, LARGE_BYTES)
        <= Math.max(LINK_BYTES, LIMIT_BYTES - heldBytes);
  }

  /** Returns what answers the call, and gives its bytes back. */
  Consumer<Reply> take(ClientSession link, long bytes, Consumer<Reply> caller) {
    Account account = accountOf(link);
    count(account, bytes);
    return reply -> {
      if (!link.closed()) {
        count(account, -bytes);
      }
      caller.accept(reply);
    };
  }

  /** A closed link's calls are dropped, often without an answer. */
  void forget(ClientSession link) {
    Account account = accounts.remove(link);
    if (account != null) {
      count(account, -account.bytes);
    }
  }

  private Account accountOf(ClientSession link) {
    return accounts.computeIfAbsent(link, first -> new Account());
  }

  private void count(Account account, long bytes) {
    account.bytes += bytes;
    heldBytes += bytes;
    Invariant.check(
        0 <= account.bytes && account.bytes <= heldBytes, "calls under way are miscounted");
  }
}
