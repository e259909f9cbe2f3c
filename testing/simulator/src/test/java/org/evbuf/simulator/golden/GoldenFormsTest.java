package org.evbuf.simulator.golden;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.GroupLists;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.LeftOuts;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunRecord.LeftOut;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunTable;
import org.evbuf.protocol.SmallNumbers;
import org.evbuf.protocol.Tokens;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Packer;
import org.evbuf.server.node.MarkerFiles;
import org.evbuf.server.peer.Marker;
import org.evbuf.server.raft.Digests;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.StoreForms;
import org.evbuf.server.support.Fingerprinter;
import org.junit.jupiter.api.Test;

/**
 * Bytes that are written by hand, and numbers that two releases must work out alike. A sample may
 * be added, but the line of a frozen level never changes.
 */
class GoldenFormsTest {
  private static final GoldenFiles FILES = new GoldenFiles(".forms");

  private static final List<LeftOut> LEFT_OUT =
      List.of(new LeftOut(1, 5, 900), new LeftOut(2, 5, 900), new LeftOut(39, 1L << 40, -1));

  private final List<String> lines = new ArrayList<>();

  @Test
  void frozenLevelsKeepTheirForms() throws IOException {
    List<String> newest = formsOf(GoldenFiles.NEWEST);
    if (FILES.isToBeWritten()) {
      Files.createDirectories(FILES.of(GoldenFiles.NEWEST).getParent());
      Files.write(FILES.of(GoldenFiles.NEWEST), newest);
    }
    for (int level : FILES.frozenLevels()) {
      assertThat(formsOf(level))
          .as("level %d is frozen: give what is new a later one", level)
          .containsAll(Files.readAllLines(FILES.of(level)));
    }
    List<String> golden =
        FILES.newestIsFrozen() ? Files.readAllLines(FILES.of(GoldenFiles.NEWEST)) : newest;
    assertThat(golden.stream().map(line -> line.split(" ", 2)[0]))
        .as("each packer needs a sample here, and a new one a new level")
        .containsAll(GoldenFiles.kindsOf(Packer.class));
  }

  private List<String> formsOf(int level) throws IOException {
    lines.clear();
    packed(new SmallNumbers(), List.of(0L, 1L, 127L, 128L, 1L << 40, -1L));
    packed(new LeftOuts.Form(), LEFT_OUT);
    packed(
        new GroupLists.Form(),
        List.of(new int[] {3, 1, 2}, new int[] {3, 4, 1, 300, 2}, new int[] {4, 2}));
    packed(new RunTable.Form(), runs());
    Judges.Table usual = Judges.shuffled(12).pack().unpack(12);
    numbers("stand-ins", IntStream.of(usual.standIns()).asLongStream());
    numbers("referees", IntStream.of(usual.referees()).asLongStream());
    Judges.Table swapped =
        new Judges.Table(usual.referees(), usual.standIns(), new TreeMap<>(Map.of(3, 2L)));
    add("judges", swapped.pack().packed());
    add(
        "spans",
        new EventSpans(List.of(new EventSpans.Span(3, 9), new EventSpans.Span(1L << 50, -1)))
            .packed());
    fragments(level);
    stored(level);
    Placement placement = new Placement(7, 64, 24);
    numbers("slots", LongStream.range(0, 60).map(step -> placement.slotOf(step * step * 61)));
    numbers(
        "tokens",
        LongStream.of(
            Tokens.of(12_345, Tokens.tagOf(-77), 300),
            Tokens.firstSequence(-77, 0),
            Tokens.afterSalvage(12_345, 2)));
    numbers(
        "log digests", LongStream.of(Digests.after(1, 2, bytes(100)), Digests.ofPosition(3, 4)));
    return List.copyOf(lines);
  }

  /** More than a page, with settings that repeat and that differ. */
  private static List<RunRecord> runs() {
    List<RunSettings> settings =
        List.of(
            RunSettings.of(40).withRangeWidth(64),
            RunSettings.of(TriggerTypes.parse("physics=0-39", "calib=0-1"))
                .withStages(List.of("fast", "slow"))
                .withBlockSize(1_000));
    List<RunRecord> runs = new ArrayList<>();
    for (int place = 0; place < 260; place++) {
      Provenance own = place < 255 ? Provenance.UNKNOWN : Provenance.of(1_000L * place);
      runs.add(
          new RunRecord(
              place % 100 == 0 ? 9_000 + place : place,
              settings.get(place % 50 == 0 ? 1 : 0),
              place / 128,
              place < 257 ? RunRecord.State.CLOSED : RunRecord.State.values()[place % 3],
              1 + place / 200,
              place % 70 == 0 ? LEFT_OUT : List.of(),
              place < 250 ? Judges.NONE : Judges.shuffled(6).pack(),
              place == 259 ? own.replaying(new Provenance.Source(3, 4)) : own));
    }
    return runs;
  }

  private void fragments(int level) {
    int[] lengths = {0, 100, 2_048, 70_000};
    byte[] table = new byte[lengths.length * FragmentTable.ROW_BYTES];
    ByteBuf values = Unpooled.buffer();
    for (int row = 0; row < lengths.length; row++) {
      byte[] value = bytes(lengths[row]);
      long hash = FragmentHasher.hash(value, 0, value.length);
      FragmentTable.setRow(table, row, -1 - row, 300 + row, row, value.length, hash);
      values.writeBytes(value);
    }
    Fragments fragments = new Fragments(table, values);
    add("fragment table", fragments.at(level).table());
    numbers(
        "fingerprints",
        LongStream.of(new Fingerprinter(5).ofValues(fragments, new FragmentHasher())));
  }

  private void stored(int level) throws IOException {
    ByteBuf frame = Unpooled.buffer();
    Frame.write(
        frame, Codec.ofUnit(String.class).at(level), "head", Unpooled.wrappedBuffer(bytes(9)));
    add("frame", ByteBufUtil.getBytes(frame));
    add("batch header", ByteBufUtil.getBytes(StoreForms.batchHeader()));
    add("superblock, diverged", ByteBufUtil.getBytes(StoreForms.superblock(level, true)));
    add("superblock, shut out", ByteBufUtil.getBytes(StoreForms.superblock(level, false)));

    ByteBuffer memory = ByteBuffer.allocate(Marker.BYTES);
    Marker marker = new Marker(memory);
    marker.begin(11);
    marker.resume(11, 12, 13);
    Path file = MarkerFiles.fileOf(0xabc);
    lines.add(
        "marker %s of %d bytes: %s"
            .formatted(
                file.toString().replaceFirst("-\\d+/", "-UID/"),
                Marker.BYTES,
                HexFormat.of().formatHex(memory.array(), 0, 32)));
  }

  private <T> void packed(Packer<T> packer, List<T> items) {
    byte[] bytes = packer.pack(items);
    assertThat(packer.unpack(bytes)).containsExactlyElementsOf(items);
    add(packer.getClass().getName(), bytes);
  }

  private void add(String name, byte[] bytes) {
    lines.add(name + " " + HexFormat.of().formatHex(bytes));
  }

  private void numbers(String name, LongStream numbers) {
    lines.add(name + " " + numbers.boxed().toList());
  }

  private static byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
