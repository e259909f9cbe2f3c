package org.evbuf.server.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;

/**
 * Answers that wait until a majority's disks say that their entries are committed. Each entry's
 * head has its owner's commit, so that is so once a later entry has committed.
 */
final class HeldAnswers {
  private record Held(long index, Reply reply, Consumer<Reply> caller) {}

  private final Deque<Held> held = new ArrayDeque<>();
  private long lastCommandIndex;
  private long recordedIndex;

  /** Sends the reply once all that has been applied is recorded. */
  void add(Reply reply, Consumer<Reply> caller) {
    if (lastCommandIndex <= recordedIndex) {
      caller.accept(reply);
    } else {
      held.add(new Held(lastCommandIndex, reply, caller));
    }
  }

  void onApplying(long index, StoredEntry entry) {
    lastCommandIndex = entry.command.length > 0 ? index : lastCommandIndex;
    recordedIndex = Math.max(recordedIndex, entry.recordedCommit);
    while (!held.isEmpty() && held.element().index <= recordedIndex) {
      Held next = held.remove();
      next.caller.accept(next.reply);
    }
  }

  /** Whether an answer waits for more than an entry with this commit would record. */
  boolean awaitMoreThan(long commit) {
    return !held.isEmpty() && held.getLast().index > commit;
  }

  void abandon() {
    while (!held.isEmpty()) {
      held.remove().caller.accept(new Reply.InDoubt());
    }
  }
}
