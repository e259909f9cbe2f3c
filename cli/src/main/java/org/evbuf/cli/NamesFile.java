package org.evbuf.cli;

import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Spelling;

/**
 * Reads subdetectors' names from a table with a number and a name in each row. A file has one
 * separator and one order of columns. Names can't be changed, so what may be misread is refused.
 */
final class NamesFile {
  private static final int MAX_BYTES = 1 << 20;
  private static final String NUMBER = "(0[xX]\\p{XDigit}{1,8}|\\d{1,9})(?:\\.0+)?";
  private static final Pattern ONLY_NUMBER = Pattern.compile(NUMBER);
  private static final Pattern NUMBER_FIRST = Pattern.compile(NUMBER + "[\\h,;|:=].*");
  private static final Pattern BETWEEN_SPACES =
      Pattern.compile(NUMBER + "(?:\\h*[:=]\\h*|[\\h&&[^\\t]]+)([^\\h,;|].*)");
  private static final Pattern PADDING = Pattern.compile("^\\h+|\\h+$");

  private static final Pattern NUMBER_HEADING = Pattern.compile("(?i)(subdetector.)?(id|number)");
  private static final Pattern NAME_HEADING = Pattern.compile("(?i)(subdetector.)?name");
  private static final Pattern COUNT_LABEL =
      Pattern.compile("(?iu)(grand )?(totals?|sum|count|(sub-?)?detectors)( in (all|total))?:?");
  private static final Pattern STRAY_SYNTAX =
      Pattern.compile("^[,;|]|[,;|]$|\\t|^([\"']).*\\1$|^[“‘«].*[”’»]$|\\h#(\\h|$)");

  private record Row(long line, boolean comment, List<String> fields) {
    static Row of(CsvRecord record, char separator) {
      List<String> fields = record.getFields();
      if (separator == ' ') {
        // Only the first spaces separate, as a name may hold more.
        String text = trimmed(String.join(" ", fields));
        Matcher entry = BETWEEN_SPACES.matcher(text);
        fields = entry.matches() ? List.of(entry.group(1), entry.group(2)) : List.of(text);
      }
      return new Row(
          record.getStartingLineNumber(),
          record.isComment(),
          fields.stream().map(Row::trimmed).toList());
    }

    private static String trimmed(String text) {
      return PADDING.matcher(text).replaceAll("");
    }

    Row withoutEmptyCells() {
      return new Row(line, comment, fields.stream().filter(field -> !field.isEmpty()).toList());
    }

    Row words() {
      return fields.size() == 1
          ? new Row(line, comment, List.of(fields.get(0).split("\\h+")))
          : this;
    }

    int width() {
      return withoutEmptyCells().fields.size();
    }

    String at(int column) {
      return column < fields.size() ? fields.get(column) : "";
    }

    List<Integer> columnsOf(Pattern pattern) {
      return IntStream.range(0, fields.size())
          .filter(column -> pattern.matcher(fields.get(column)).matches())
          .boxed()
          .toList();
    }

    boolean isHeader() {
      return columnsOf(NUMBER_HEADING).size() == 1 && columnsOf(NAME_HEADING).size() == 1;
    }

    boolean hasNumber() {
      return !comment && !columnsOf(ONLY_NUMBER).isEmpty();
    }

    IllegalArgumentException refusal(String why) {
      return new IllegalArgumentException("line " + line + " " + why);
    }
  }

  /** Where a row has its number and its name. Of only two columns, empty cells are padding. */
  private record Columns(int number, int name, int count, boolean headed) {
    static Columns under(Row whole) {
      Row header = whole.width() == 2 ? whole.withoutEmptyCells() : whole;
      return new Columns(
          header.columnsOf(NUMBER_HEADING).get(0),
          header.columnsOf(NAME_HEADING).get(0),
          header.fields.size(),
          true);
    }

    static Columns like(Row first) {
      int number = ONLY_NUMBER.matcher(first.withoutEmptyCells().at(0)).matches() ? 0 : 1;
      return new Columns(number, 1 - number, 2, false);
    }

    Entry entryOf(Row whole) {
      Row row = count == 2 ? whole.withoutEmptyCells() : whole;
      Matcher digits = ONLY_NUMBER.matcher(row.at(number));
      String text = row.at(name);
      if (!digits.matches()
          || text.isEmpty()
          || row.fields.stream().skip(count).anyMatch(field -> !field.isEmpty())
          || (!headed && ONLY_NUMBER.matcher(text).matches())) {
        throw row.refusal(
            "must have just a subdetector's number and its name, in the same order and with the same separator as the others, as in 0,ecal. With more columns, or a name that is a number, head these two id and name");
      } else if (STRAY_SYNTAX.matcher(text).find()) {
        throw row.refusal("has a stray separator, quotes or a comment in the name " + text);
      }
      return new Entry(row, Spelling.unsigned(digits.group(1)), text);
    }
  }

  private record Entry(Row row, long number, String name) {}

  private NamesFile() {}

  /** The names in the order of their numbers, which must be 0 to the last, each once. */
  static List<String> read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new IllegalArgumentException("it has over 1 MiB, so it is no list of names");
      }
      // With the right separator, the numbers have cells of their own.
      return namesIn(
          Stream.of('\t', ';', ',', '|', ' ')
              .map(separator -> rowsOf(bytes, separator))
              .max(Comparator.comparingLong(rows -> rows.stream().filter(Row::hasNumber).count()))
              .orElseThrow());
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException("there is no file " + file, e);
    } catch (IOException e) {
      throw new IllegalArgumentException("can't read " + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static List<Row> rowsOf(byte[] bytes, char separator) {
    try {
      return CsvReader.builder()
          .detectBomHeader(true)
          .fieldSeparator(separator)
          .commentStrategy(CommentStrategy.READ)
          .allowExtraFields(true)
          .allowMissingFields(true)
          .trimWhitespacesAroundQuotes(true)
          .ofCsvRecord(new ByteArrayInputStream(bytes))
          .stream()
          .map(record -> Row.of(record, separator))
          .filter(row -> row.width() > 0)
          .toList();
    } catch (CsvParseException wrongSeparator) {
      return List.of();
    }
  }

  private static List<String> namesIn(List<Row> all) {
    List<Row> rows = all.stream().filter(row -> !row.comment).toList();
    Optional<Row> header = rows.stream().map(Row::words).filter(Row::isHeader).findFirst();
    List<Row> body =
        rows.stream()
            .dropWhile(row -> header.filter(top -> row.line <= top.line).isPresent())
            .dropWhile(row -> !row.hasNumber())
            .toList();
    if (body.isEmpty()) {
      throw new IllegalArgumentException(
          "each line must have a subdetector's number and its name, as in 0,ecal. Save a workbook as CSV");
    }
    requireTwoColumnsBetweenSpaces(all, header);
    Columns columns = header.map(Columns::under).orElseGet(() -> Columns.like(body.get(0)));
    List<Entry> entries = body.stream().map(columns::entryOf).toList();
    requireNoCount(rows.subList(0, rows.size() - body.size()), entries, header);
    SortedMap<Long, String> names = new TreeMap<>();
    for (Entry entry : entries) {
      if (names.put(entry.number, entry.name) != null) {
        throw entry.row.refusal("names subdetector " + entry.number + " again");
      }
    }
    for (long number = 0; number < names.size(); number++) {
      if (!names.containsKey(number)) {
        throw new IllegalArgumentException(
            "subdetector %d has no name. Their numbers begin at 0, and have no gaps"
                .formatted(number));
      }
    }
    return List.copyOf(names.values());
  }

  private static void requireTwoColumnsBetweenSpaces(List<Row> all, Optional<Row> header) {
    for (Row row : all) {
      boolean heads = header.map(top -> top.line == row.line).orElse(row.comment);
      Row words = row.words();
      if (heads && row.fields.size() == 1 && words.isHeader() && words.width() > 2) {
        throw row.refusal(
            "heads a third column. A name may hold spaces, so separate more than two columns by commas, semicolons or tabs");
      }
    }
  }

  /** How many there are is also the next free number, so no gap tells a count from one more. */
  private static void requireNoCount(
      List<Row> headings, List<Entry> entries, Optional<Row> header) {
    String doubt =
        "may be a title, a total or one more subdetector. Begin it with # to skip it, or write it as the others are and in its place";
    for (Row heading : headings) {
      Matcher first = NUMBER_FIRST.matcher(heading.withoutEmptyCells().at(0));
      boolean title = header.filter(top -> heading.line < top.line).isPresent();
      boolean mayBeEntry =
          heading.columnsOf(COUNT_LABEL).isEmpty()
              && heading.columnsOf(ONLY_NUMBER).stream()
                  .map(column -> heading.at(column).replaceFirst("\\.0+$", ""))
                  .anyMatch(number -> Spelling.unsigned(number) < entries.size() + headings.size());
      if (title && mayBeEntry) {
        throw heading.refusal(doubt);
      } else if (!title && first.matches() && Spelling.unsigned(first.group(1)) == entries.size()) {
        throw heading.refusal(doubt);
      }
    }
    int others = entries.size() - 1;
    boolean ordered = IntStream.range(0, others).allMatch(at -> entries.get(at + 1).number == at);
    for (Entry entry : entries) {
      boolean aboveTheRest = header.isEmpty() && ordered && others > 1;
      if (entry.number == others && (aboveTheRest || COUNT_LABEL.matcher(entry.name).matches())) {
        throw entry.row.refusal(doubt);
      }
    }
  }
}
