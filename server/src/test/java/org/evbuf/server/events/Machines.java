package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Reply;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Extent;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.Store;

/** Steps that the tests of an {@link EventMachine} share. */
final class Machines {
  private Machines() {}

  /** Puts an empty fragment through {@code apply}. */
  static Answer put(Function<Command, Reply> apply, long run, long event, int subdetector) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(table, event, subdetector, 0, event);
    Reply reply = apply.apply(putOf(run, ByteBufUtil.getBytes(table)));
    return Answer.of(((Reply.Answers) reply).codes()[0]);
  }

  /** Each row's fingerprint follows from its hash. */
  static Command.Put putOf(long run, byte[] table) {
    FragmentTable rows = new FragmentTable(table);
    long[] fingerprints = new long[rows.count()];
    Arrays.setAll(fingerprints, row -> ~rows.hash(row));
    return new Command.Put(run, table, fingerprints);
  }

  /** Makes a written snapshot durable, and loads it as a restart would. */
  static EventMachine reload(Store store, ArrayDisk disk, List<Extent> extents) {
    return reload(store, disk, extents, item -> {});
  }

  /** {@code onBuilt} is given each item that the restart puts on the heap. */
  static EventMachine reload(
      Store store, ArrayDisk disk, List<Extent> extents, Consumer<Item> onBuilt) {
    store.checkpoint(store.cut(1, 1), new byte[1], () -> {});
    do {
      store.flush();
    } while (disk.finishOne());
    Recovery recovery = new Recovery(disk, store.sizes());
    EventMachine loaded = new EventMachine(1, recovery.segments(), () -> 0);
    InvocationHandler watching =
        (proxy, method, arguments) -> {
          Object result = method.invoke(loaded, arguments);
          if (result instanceof Item item) {
            onBuilt.accept(item);
          }
          return result;
        };
    Class<?>[] types = {StateMachine.class};
    Object watched = Proxy.newProxyInstance(Machines.class.getClassLoader(), types, watching);
    recovery.load(List.of(new Recovery.Saved((StateMachine) watched, extents)));
    return loaded;
  }

  /** The whole state, found without its snapshot. */
  static Stream<Item> items(EventMachine machine) {
    return Stream.concat(
        machine.eagerItems(),
        machine.index.runs.from(0).stream()
            .flatMap(
                run ->
                    Stream.concat(
                        run.shares().stream().flatMap(share -> share.finished.blocks()),
                        run.events.all())));
  }

  static IncrementalSnapshot.Copy beginCopy(EventMachine machine, int pieceBytes) {
    return machine.snapshot().copy(Unpooled.buffer(), machine.eagerItems(), pieceBytes);
  }

  static void readPiece(byte[] piece, EventMachine into) {
    for (ByteBuf in = Unpooled.wrappedBuffer(piece); in.isReadable(); ) {
      into.snapshot().touch(into.readItem(in));
    }
  }

  /** Reads what is left of the copy, and ends it. */
  static void readRest(IncrementalSnapshot.Copy copy, EventMachine into) {
    while (copy.hasNext()) {
      readPiece(copy.next(), into);
    }
    copy.close();
  }

  static void adopt(EventMachine next, EventMachine own) {
    Adoption adoption = new Adoption(next, own);
    adoption.step(Integer.MAX_VALUE);
    adoption.end();
  }

  /** The items as a checkpoint stores them, sorted, so that two states can be compared. */
  static List<String> encoded(Stream<? extends Item> items) {
    return items
        .map(
            item -> {
              ByteBuf bytes = Unpooled.buffer();
              item.write(bytes);
              return ByteBufUtil.hexDump(bytes);
            })
        .sorted()
        .toList();
  }
}
