package org.evbuf.simulator.golden;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Adoption;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.StateInsides;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.StoreForms;

/** A replica's state and the entries that came next, in hexadecimal as they were stored. */
record Replay(int group, List<String> items, List<String> entries) {
  private static final HexFormat HEX = HexFormat.of();

  static Replay of(int group, StateMachine machine, Stream<byte[]> entries) {
    return new Replay(
        group,
        StateInsides.itemsOf(machine).map(Replay::hexOf).toList(),
        entries.map(HEX::formatHex).toList());
  }

  private static String hexOf(Item item) {
    ByteBuf bytes = Unpooled.buffer();
    item.write(bytes);
    return ByteBufUtil.hexDump(bytes);
  }

  /** A line for each thing that this release makes of them. */
  List<String> outcome(int level) {
    StateMachine loaded = read();
    loaded.loaded();
    List<String> lines = new ArrayList<>(checksumsOf("read", loaded));

    // The payloads lay on another disk.
    StateMachine machine = read();
    if (machine instanceof EventMachine events) {
      Adoption adoption = new Adoption(events, (EventMachine) empty());
      adoption.step(Integer.MAX_VALUE);
      adoption.end();
    }
    for (String entry : entries) {
      Reply reply = machine.apply(HEX.parseHex(entry), StateMachine.NO_VALUES);
      byte[] answer = Response.CODEC.at(level).encode(new Response(0, reply));
      lines.add("answer " + HEX.formatHex(answer));
    }
    lines.addAll(checksumsOf("written", machine));
    if (machine instanceof EventMachine events) {
      lines.add("compared " + StateInsides.comparedDigests(events));
    }
    return lines;
  }

  private StateMachine empty() {
    return group == ClusterMap.CONTROLLER
        ? new MapMachine(StoreForms.noSegments())
        : new EventMachine(group, StoreForms.noSegments(), () -> 0);
  }

  private StateMachine read() {
    StateMachine machine = empty();
    items.forEach(item -> machine.readItem(Unpooled.wrappedBuffer(HEX.parseHex(item))));
    return machine;
  }

  private static List<String> checksumsOf(String when, StateMachine machine) {
    Map<String, List<String>> byKind =
        StateInsides.itemsOf(machine)
            .map(Replay::hexOf)
            .collect(groupingBy(hex -> hex.substring(0, 2), TreeMap::new, toList()));
    List<String> lines = new ArrayList<>();
    byKind.forEach(
        (kind, all) -> {
          CRC32 crc = new CRC32();
          all.stream().sorted().forEach(hex -> crc.update(hex.getBytes(UTF_8)));
          lines.add(
              "%s items that begin with %s: %d, CRC %08x"
                  .formatted(when, kind, all.size(), crc.getValue()));
        });
    return lines;
  }

  /** The classes that read its items. */
  Stream<String> kinds() {
    StateMachine machine = read();
    machine.loaded();
    return StateInsides.itemsOf(machine).map(item -> item.getClass().getName());
  }

  /** With its outcome. */
  List<String> lines(int level) {
    return Stream.of(
            Stream.of("group " + group),
            items.stream().map(hex -> "item " + hex),
            entries.stream().map(hex -> "entry " + hex),
            outcome(level).stream())
        .flatMap(some -> some)
        .toList();
  }

  static Replay parse(List<String> lines) {
    return new Replay(
        Integer.parseInt(valuesOf("group ", lines).get(0)),
        valuesOf("item ", lines),
        valuesOf("entry ", lines));
  }

  private static List<String> valuesOf(String key, List<String> lines) {
    return lines.stream()
        .filter(line -> line.startsWith(key))
        .map(line -> line.substring(key.length()))
        .toList();
  }
}
