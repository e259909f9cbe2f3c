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
 * Reads subdetectors' names from a table with a number and a name in each row. The numbers are what
 * tells a header from a name, and shows that a row is missing.
 */
final class NamesFile {
  private static final int MAX_BYTES = 1 << 20;
  private static final String NUMBER = "(0[xX]\\p{XDigit}{1,8}|\\d{1,9})(?:\\.0+)?";
  private static final Pattern ONLY_NUMBER = Pattern.compile(NUMBER);
  private static final Pattern NUMBER_AND_NAME =
      Pattern.compile(NUMBER + "(?:\\h*[:=]\\h*|\\h+)(.+)");
  private static final Pattern PADDING = Pattern.compile("^\\h+|\\h+$");

  private static final Pattern NUMBER_HEADING = Pattern.compile("(?i)(subdetector.)?(id|number)");
  private static final Pattern NAME_HEADING = Pattern.compile("(?i)(subdetector.)?name");

  private record Row(long line, List<String> fields) {
    static Row of(CsvRecord record) {
      List<String> fields =
          record.getFields().stream().map(field -> PADDING.matcher(field).replaceAll("")).toList();
      Matcher typed = NUMBER_AND_NAME.matcher(fields.size() == 1 ? fields.get(0) : "");
      return new Row(
          record.getStartingLineNumber(),
          typed.matches() ? List.of(typed.group(1), typed.group(2)) : fields);
    }

    List<String> cells() {
      return fields.stream().filter(field -> !field.isEmpty()).toList();
    }

    List<Integer> columnsOf(Pattern heading) {
      return IntStream.range(0, fields.size())
          .filter(column -> heading.matcher(fields.get(column)).matches())
          .boxed()
          .toList();
    }

    boolean isHeader() {
      return columnsOf(NUMBER_HEADING).size() == 1 && columnsOf(NAME_HEADING).size() == 1;
    }

    boolean hasMoreColumnsBetweenSpaces() {
      Row words = new Row(line, Spelling.items(fields.get(0)));
      return fields.size() == 1 && words.fields.size() > 2 && words.isHeader();
    }

    /** Only its number and name. One of another length may have a separator in its name. */
    Row under(Row header) {
      return fields.size() != header.fields.size()
          ? this
          : new Row(
              line,
              Stream.of(NUMBER_HEADING, NAME_HEADING)
                  .map(heading -> fields.get(header.columnsOf(heading).get(0)))
                  .toList());
    }

    List<Long> numbers() {
      return cells().stream()
          .map(ONLY_NUMBER::matcher)
          .filter(Matcher::matches)
          .map(number -> Spelling.unsigned(number.group(1)))
          .toList();
    }

    boolean isEntry() {
      return cells().size() == 2 && numbers().size() == 1;
    }

    String name() {
      return cells().get(ONLY_NUMBER.matcher(cells().get(0)).matches() ? 1 : 0);
    }
  }

  private NamesFile() {}

  /** The names in the order of their numbers, which must be 0 to the last, each once. */
  static List<String> read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new IllegalArgumentException("it has over 1 MiB, so it is no list of names");
      }
      return namesIn(
          Stream.of('\t', ';', ',', '|')
              .map(separator -> rowsIfSound(bytes, separator))
              .max(Comparator.comparingLong(NamesFile::likeness))
              .orElseThrow());
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException("there is no file " + file, e);
    } catch (IOException e) {
      throw new IllegalArgumentException("can't read " + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** With the right separator, the numbers have cells of their own. */
  private static long likeness(List<Row> rows) {
    return rows.stream().filter(row -> !row.numbers().isEmpty()).count();
  }

  /** With a wrong separator, quotes are out of place. */
  private static List<Row> rowsIfSound(byte[] bytes, char separator) {
    try {
      return rowsOf(bytes, separator);
    } catch (CsvParseException e) {
      return List.of();
    }
  }

  private static List<Row> rowsOf(byte[] bytes, char separator) {
    return CsvReader.builder()
        .detectBomHeader(true)
        .fieldSeparator(separator)
        .commentStrategy(CommentStrategy.SKIP)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .trimWhitespacesAroundQuotes(true)
        .ofCsvRecord(new ByteArrayInputStream(bytes))
        .stream()
        .map(Row::of)
        .filter(row -> !row.cells().isEmpty())
        .toList();
  }

  private static List<String> namesIn(List<Row> rows) {
    SortedMap<Long, String> names = new TreeMap<>();
    List<Row> headings = rows.stream().takeWhile(row -> row.numbers().isEmpty()).toList();
    if (headings.stream().anyMatch(Row::hasMoreColumnsBetweenSpaces)) {
      throw new IllegalArgumentException(
          "a name may hold spaces, so separate more than two columns by commas, semicolons or tabs");
    }
    Optional<Row> header = headings.stream().filter(Row::isHeader).findFirst();
    for (Row whole : rows.subList(headings.size(), rows.size())) {
      Row row = header.map(whole::under).orElse(whole);
      if (!row.isEntry()) {
        throw new IllegalArgumentException(
            "line %d must have just a subdetector's number and its name, which is no number, as in 0,ecal. With more columns, head these two id and name"
                .formatted(row.line));
      } else if (names.put(row.numbers().get(0), row.name()) != null) {
        throw new IllegalArgumentException(
            "line %d names subdetector %d again".formatted(row.line, row.numbers().get(0)));
      }
    }
    if (names.isEmpty()) {
      throw new IllegalArgumentException(
          "each line must have a subdetector's number and its name, as in 0,ecal. Save a workbook as CSV");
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
}
