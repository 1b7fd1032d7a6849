package dev.cohash.load.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.format.TextFormat;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats rows for COPY TO, so that COPY FROM with the same options reads them back. */
public final class CopyFormatter {
  private final CopyOptions options;
  private final ZoneId timeZone;

  public CopyFormatter(CopyOptions options, ZoneId timeZone) {
    this.options = options;
    this.timeZone = timeZone;
  }

  /** Returns the contents of the CopyData messages. */
  public Stream<byte[]> formatMessages(List<String> columnNames, ResultRows rows) {
    return options.isBinary()
        ? BinaryCopy.formatMessages(rows)
        : formatLines(columnNames, rows).map(line -> line.getBytes(UTF_8));
  }

  /** Returns the header, if the options ask for one, and a line per row. */
  Stream<String> formatLines(List<String> columnNames, ResultRows rows) {
    Stream<String> header =
        options.header() == CopyOptions.Header.ABSENT
            ? Stream.empty()
            : Stream.of(
                String.join(
                        String.valueOf(options.delimiter()),
                        columnNames.stream().map(this::escapeField).toList())
                    + "\n");
    return Stream.concat(
        header,
        rows.readPages()
            .flatMap(
                page ->
                    IntStream.range(0, page.rowCount())
                        .mapToObj(rowIndex -> formatRow(page, rowIndex))));
  }

  private String formatRow(Batch rows, int rowIndex) {
    StringJoiner line = new StringJoiner(String.valueOf(options.delimiter()), "", "\n");
    for (int columnIndex = 0; columnIndex < rows.types().size(); columnIndex++) {
      Object value = rows.getValue(rowIndex, columnIndex);
      line.add(
          value == null
              ? options.nullString()
              : escapeField(
                  TextFormat.formatValue(rows.types().get(columnIndex), value, timeZone)));
    }
    return line.toString();
  }

  private String escapeField(String text) {
    boolean csv = options.format() == CopyOptions.Format.CSV;
    boolean needsQuotes = text.equals(options.nullString()) || text.equals(CopyParser.END_MARKER);
    StringBuilder escaped = new StringBuilder();
    // At the start of the input, COPY FROM would drop it as a byte order mark.
    if (!text.isEmpty() && text.charAt(0) == CopyParser.BYTE_ORDER_MARK) {
      needsQuotes = true;
      escaped.append(csv ? "" : "\\");
    }
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      int escapeIndex = TextSplitter.ESCAPED_CHARACTERS.indexOf(character);
      if (csv) {
        needsQuotes |=
            character == options.delimiter()
                || character == options.quote()
                || character == '\n'
                || character == '\r';
        if (character == options.quote() || character == options.escape()) {
          needsQuotes = true;
          escaped.append(options.escape());
        }
      } else if (escapeIndex >= 0 || character == '\\' || character == options.delimiter()) {
        escaped.append('\\');
      }
      escaped.append(
          csv || escapeIndex < 0 ? character : TextSplitter.ESCAPE_LETTERS.charAt(escapeIndex));
    }
    return csv && needsQuotes
        ? options.quote() + escaped.toString() + options.quote()
        : escaped.toString();
  }
}
