package org.evbuf.bench.pipeline;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;

/**
 * A put is synced here and on one follower before its answer, the other follower syncs a note of
 * it, and its bytes leave once more for a worker.
 */
public final class PipelineNode implements AutoCloseable {
  static final int GROUPS = ClusterMap.Shape.DEFAULT_GROUPS_PER_NODE;

  private static final int NOTE_BYTES = 32;

  /** The id of a note, whose answer nobody awaits. */
  private static final long NOTE = -1;

  private final Switchboard links;
  private final RingLog log;
  private final ByteBuf event;
  private final Long2ObjectMap<Runnable> copying = new Long2ObjectOpenHashMap<>();
  private final List<Link> workers = new ArrayList<>();
  private List<Switchboard.Line> followers = List.of();
  private long copies;
  private long unreadBytes;
  private int nextWorker;

  public PipelineNode(Path folder, int port, Credentials credentials, int eventBytes)
      throws IOException {
    event = Switchboard.noise(eventBytes);
    links = new Switchboard(credentials, this::onMessage);
    log = new RingLog(folder, links.loop);
    links.listen(port);
  }

  /** Completes when it has reached its followers, which come after its own place among all. */
  public CompletableFuture<Void> connect(List<String> nodes, int place) {
    List<String> others = new ArrayList<>(nodes);
    Collections.rotate(others, -place);
    others.remove(0);
    return links
        .call(
            () -> {
              followers =
                  IntStream.range(0, 2 * GROUPS)
                      .mapToObj(each -> links.dial(others.get(each % others.size()), 0))
                      .toList();
              return followers.stream().map(line -> line.opened).toArray(CompletableFuture[]::new);
            })
        .thenCompose(CompletableFuture::allOf);
  }

  private void onMessage(Link link, Message message) {
    if (message instanceof Message.Put put) {
      onPut(link, put);
    } else if (message instanceof Message.Copy copy) {
      long id = copy.id();
      log.append(copy.payload(), () -> links.send(link, new Message.Saved(id)));
    } else if (message instanceof Message.Saved saved && saved.id() != NOTE) {
      copying.remove(saved.id()).run();
    } else if (message instanceof Message.Hello hello) {
      if (workers.addAll(Collections.nCopies(hello.workers(), link))) {
        Collections.shuffle(workers);
      }
      links.send(link, hello);
    }
  }

  private void onPut(Link readout, Message.Put put) {
    long id = put.id();
    int bytes = put.payload().readableBytes();
    Runnable onCopyDurable =
        new Runnable() {
          private boolean otherIsDurable;

          @Override
          public void run() {
            if (otherIsDurable) {
              links.send(readout, new Message.Saved(id));
              serveWorkers(bytes);
            }
            otherIsDurable = true;
          }
        };
    log.append(put.payload(), onCopyDurable);
    copying.put(++copies, onCopyDurable);
    followers.get(2 * put.group()).send(new Message.Copy(copies, put.payload()));
    ByteBuf note = put.payload().slice(0, Math.min(bytes, NOTE_BYTES));
    followers.get(2 * put.group() + 1).send(new Message.Copy(NOTE, note));
  }

  private void serveWorkers(int savedBytes) {
    unreadBytes += savedBytes;
    while (unreadBytes >= event.readableBytes() && !workers.isEmpty()) {
      unreadBytes -= event.readableBytes();
      nextWorker = (nextWorker + 1) % workers.size();
      links.send(workers.get(nextWorker), new Message.Event(event));
    }
  }

  @Override
  public void close() throws IOException {
    try (log) {
      links.close();
    }
  }
}
