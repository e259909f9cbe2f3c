package org.evbuf.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Consecutive records of a {@link RunTable}, with their packed form. Runs are much alike, so a
 * record takes a byte or two, and its settings and leave-outs only if they are new to the page.
 *
 * <pre>
 * the page   count: small | the records | zeros to the end of the byte
 * a record   run: change | group list: change | state: small | revision: small | settings | leave-outs
 *            | judges, if it has any. Its state is then 3 more
 *            | provenance, if any is known. Its state is then 6 more
 *            | names | labels, if it has either. Its state is then 12 more
 *            | the event at which it ended: change, from level 15. Its state is then 24 more
 * provenance identity less run: change | 0, or 1 and the replayed run: long | its identity: long
 * those      0, length: small, and their bytes; or which of the page's earlier ones, the last as 1
 * a byte     of the last two, 8 bits. Of settings, 0 if it is as in the last ones, else 1 and 8 bits
 * </pre>
 */
final class RunPage {
  /** Part of the format. */
  static final int RUNS = 256;

  private static final LeftOuts.Form LEFT_OUTS = new LeftOuts.Form();

  /** The commonest first. */
  private static final List<RunRecord.State> STATES =
      List.of(RunRecord.State.CLOSED, RunRecord.State.OPEN, RunRecord.State.CLOSING);

  // What follows a record's leave-outs.
  private static final int JUDGED = 1;
  private static final int KNOWN = 2;
  private static final int DESCRIBED = 4;
  private static final int ENDED = 8;

  /** More than any settings take. */
  private static final int MAX_SETTINGS_BYTES = 1 << 15;

  final List<RunRecord> records;
  final byte[] packed;

  private RunPage(List<RunRecord> records, byte[] packed) {
    this.records = List.copyOf(records);
    this.packed = packed;
  }

  static RunPage of(List<RunRecord> records) {
    BitWriter out = new BitWriter().writeSmall(records.size());
    Map<RunSettings, Integer> settings = new HashMap<>();
    Map<ByteBuffer, Integer> leftOuts = new HashMap<>();
    Map<Judges, Integer> judges = new HashMap<>();
    Map<String, Integer> names = new HashMap<>();
    Map<String, Integer> labels = new HashMap<>();
    byte[] lastSettings = new byte[MAX_SETTINGS_BYTES];
    long run = 0;
    int groupList = 0;
    long draw = 0;
    for (RunRecord record : records) {
      boolean known = !record.provenance().equals(Provenance.UNKNOWN);
      boolean described = !record.description().equals(Description.NONE);
      int parts =
          (record.judges().exist() ? JUDGED : 0)
              | (known ? KNOWN : 0)
              | (described ? DESCRIBED : 0)
              | (record.endedAt().isPresent() ? ENDED : 0);
      out.writeChange(run + 1, record.run())
          .writeChange(groupList, record.groupList())
          .writeSmall(STATES.indexOf(record.state()) + STATES.size() * parts)
          .writeSmall(record.revision());
      if (isNew(out, settings, record.settings())) {
        writeSettings(out, RunSettings.CODEC.encode(record.settings()), lastSettings);
      }
      byte[] leftOut = LEFT_OUTS.pack(record.leftOut());
      if (isNew(out, leftOuts, ByteBuffer.wrap(leftOut))) {
        writeBytes(out, leftOut);
      }
      if (record.judges().exist() && isNew(out, judges, record.judges())) {
        writeBytes(out, record.judges().packed());
      }
      run = record.run();
      if (known) {
        writeProvenance(out, record.provenance(), draw + run);
        draw = record.provenance().identity() - run;
      }
      if (described) {
        writeText(out, names, record.description().subdetectorNames().lines());
        writeText(out, labels, record.description().runLabels().lines());
      }
      record.endedAt().ifPresent(last -> out.writeChange(0, last));
      groupList = record.groupList();
    }
    return new RunPage(records, out.toBytes());
  }

  /** Writes which of the earlier values it is, or that it follows. */
  private static <T> boolean isNew(BitWriter out, Map<T, Integer> earlier, T value) {
    Integer place = earlier.putIfAbsent(value, earlier.size());
    out.writeSmall(place == null ? 0 : earlier.size() - place);
    return place == null;
  }

  private static void writeText(BitWriter out, Map<String, Integer> earlier, String text) {
    if (isNew(out, earlier, text)) {
      writeBytes(out, text.getBytes(StandardCharsets.UTF_8));
    }
  }

  private static void writeProvenance(BitWriter out, Provenance provenance, long likelyIdentity) {
    out.writeChange(likelyIdentity, provenance.identity())
        .writeFlag(provenance.replayed().isPresent());
    provenance
        .replayed()
        .ifPresent(source -> out.writeLong(source.run()).writeLong(source.identity()));
  }

  private static void writeBytes(BitWriter out, byte[] bytes) {
    out.writeSmall(bytes.length);
    for (byte each : bytes) {
      out.writeBits(each, Byte.SIZE);
    }
  }

  private static void writeSettings(BitWriter out, byte[] settings, byte[] last) {
    out.writeSmall(settings.length);
    for (int at = 0; at < settings.length; at++) {
      out.writeFlag(settings[at] != last[at]);
      if (settings[at] != last[at]) {
        out.writeBits(settings[at], Byte.SIZE);
        last[at] = settings[at];
      }
    }
  }

  static RunPage read(byte[] bytes, int start) {
    BitReader in = new BitReader(bytes, start);
    int count = in.readUpTo(RUNS);
    List<RunRecord> records = new ArrayList<>(count);
    List<RunSettings> settings = new ArrayList<>();
    List<LeftOuts> leftOuts = new ArrayList<>();
    List<Judges> earlierJudges = new ArrayList<>();
    List<Description.Names> names = new ArrayList<>();
    List<Description.Labels> labels = new ArrayList<>();
    byte[] lastSettings = new byte[MAX_SETTINGS_BYTES];
    long run = 0;
    int groupList = 0;
    long draw = 0;
    while (records.size() < count) {
      run = in.readChange(run + 1);
      groupList = (int) in.readChange(groupList);
      int stateCode = in.readUpTo((1 + (JUDGED | KNOWN | DESCRIBED | ENDED)) * STATES.size() - 1);
      int parts = stateCode / STATES.size();
      RunRecord.State state = STATES.get(stateCode % STATES.size());
      int revision = in.readSmall();
      RunSettings own = earlierOrNew(in, settings, from -> readSettings(from, lastSettings));
      LeftOuts leftOut = earlierOrNew(in, leftOuts, from -> LEFT_OUTS.unpack(readBytes(from)));
      Judges judges =
          (parts & JUDGED) == 0
              ? Judges.NONE
              : earlierOrNew(in, earlierJudges, from -> new Judges(readBytes(from)));
      Provenance provenance = Provenance.UNKNOWN;
      if ((parts & KNOWN) != 0) {
        provenance = readProvenance(in, draw + run);
        draw = provenance.identity() - run;
      }
      Description description =
          (parts & DESCRIBED) == 0
              ? Description.NONE
              : new Description(
                  earlierOrNew(in, names, from -> new Description.Names(readText(from))),
                  earlierOrNew(in, labels, from -> new Description.Labels(readText(from))));
      Optional<Long> endedAt =
          (parts & ENDED) == 0 ? Optional.empty() : Optional.of(in.readChange(0));
      records.add(
          new RunRecord(
              run,
              own,
              groupList,
              state,
              revision,
              leftOut,
              judges,
              provenance,
              description,
              endedAt));
    }
    return new RunPage(records, in.readSoFar());
  }

  private static <T> T earlierOrNew(BitReader in, List<T> earlier, Function<BitReader, T> read) {
    int back = in.readUpTo(earlier.size());
    if (back == 0) {
      earlier.add(read.apply(in));
    }
    return earlier.get(earlier.size() - Math.max(1, back));
  }

  private static Provenance readProvenance(BitReader in, long likelyIdentity) {
    Provenance own = Provenance.of(in.readChange(likelyIdentity));
    return in.readFlag() ? own.replaying(new Provenance.Source(in.readLong(), in.readLong())) : own;
  }

  private static RunSettings readSettings(BitReader in, byte[] last) {
    int length = in.readUpTo(MAX_SETTINGS_BYTES);
    for (int at = 0; at < length; at++) {
      last[at] = in.readFlag() ? (byte) in.readBits(Byte.SIZE) : last[at];
    }
    return RunSettings.CODEC.decode(Arrays.copyOf(last, length));
  }

  private static String readText(BitReader in) {
    return new String(readBytes(in), StandardCharsets.UTF_8);
  }

  private static byte[] readBytes(BitReader in) {
    byte[] packed = new byte[in.readLength()];
    for (int at = 0; at < packed.length; at++) {
      packed[at] = (byte) in.readBits(Byte.SIZE);
    }
    return packed;
  }
}
