package dev.cohash.cli.shell;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import dev.cohash.cli.client.TerminalText;
import dev.cohash.console.render.CompactTable;
import dev.cohash.console.render.Label;
import dev.cohash.console.render.TextResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jline.utils.AttributedString;
import org.jspecify.annotations.Nullable;

/** Prints results to standard output, and everything else to standard error. */
final class ResultPrinter {
  private static final String COLUMN_GAP = "  ";

  enum Format {
    COMPACT,
    FULL,
    CSV,
    /** CSV in which no text is a formula. */
    SPREADSHEET;

    /** Whether standard output holds nothing but the rows and their header. */
    boolean isExport() {
      return this == CSV || this == SPREADSHEET;
    }
  }

  private final PrintWriter output;
  private final PrintWriter errorOutput;
  private Format format;

  ResultPrinter(PrintWriter output, PrintWriter errorOutput, Format format) {
    this.output = output;
    this.errorOutput = errorOutput;
    this.format = format;
  }

  void setFormat(Format newFormat) {
    format = newFormat;
  }

  void printMessage(String message) {
    errorOutput.println(TerminalText.escapeLines(message));
    errorOutput.flush();
  }

  void printCompletion(long rowCount) throws IOException {
    if (!format.isExport()) {
      output.println(rowCount > 0 ? "OK, " + formatRowCount(rowCount) : "OK");
      flushOutput();
    }
  }

  boolean isExport() {
    return format.isExport();
  }

  /** Prints the rows of a result from {@code firstRowIndex} on. Each page is a table of its own. */
  void printPage(TextResult page, long firstRowIndex) throws IOException {
    boolean isFirst = firstRowIndex == 0;
    switch (format) {
      case COMPACT -> printCompactTable(CompactTable.fromPage(page, firstRowIndex));
      case FULL -> printTable(page.columns(), page.rows());
      case CSV -> printCsv(page, isFirst, UnaryOperator.identity());
      case SPREADSHEET -> {
        if (isFirst) {
          output.print(SpreadsheetText.BYTE_ORDER_MARK);
        }
        printCsv(page, isFirst, SpreadsheetText::escapeFormula);
      }
    }
    flushOutput();
  }

  /** Prints the data of COPY TO as it is. */
  void printData(String data) throws IOException {
    output.print(data);
    flushOutput();
  }

  void printFooter(@Nullable Label label, long rowCount, Duration elapsedTime) throws IOException {
    printFooter(format.isExport() ? errorOutput : output, label, rowCount, elapsedTime);
  }

  void printCopyFooter(@Nullable Label label, long rowCount, Duration elapsedTime)
      throws IOException {
    printFooter(errorOutput, label, rowCount, elapsedTime);
  }

  private void printFooter(
      PrintWriter footerOutput, @Nullable Label label, long rowCount, Duration elapsedTime)
      throws IOException {
    footerOutput.printf(
        Locale.ROOT,
        "%s%s · %,d ms%n",
        label == null
            ? ""
            : "%s: %s · "
                .formatted(label.isExact() ? "Exact" : "Approximate", label.formatSummary()),
        formatRowCount(rowCount),
        elapsedTime.toMillis());
    if (label != null && !label.isExact()) {
      footerOutput.println(label.formatExplanation());
    }
    footerOutput.println();
    footerOutput.flush();
    flushOutput();
  }

  private void flushOutput() throws IOException {
    if (output.checkError()) {
      throw new IOException("writing to the standard output failed, so the output is incomplete");
    }
  }

  private void printCompactTable(CompactTable table) {
    boolean showsStatus =
        table.rows().stream().anyMatch(row -> !row.status().equals(CompactTable.PRESENT));
    List<TextResult.Column> columns = new ArrayList<>();
    table
        .columns()
        .forEach(column -> columns.add(new TextResult.Column(column.name(), column.numeric())));
    if (showsStatus) {
      columns.add(new TextResult.Column("status", false));
    }
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (CompactTable.Row row : table.rows()) {
      rows.add(new ArrayList<>(row.cells()));
      if (showsStatus) {
        rows.getLast().add(row.status().replace(CompactTable.PRESENT, "").replace('_', ' '));
      }
    }
    printTable(columns, rows);
  }

  private void printTable(List<TextResult.Column> columns, List<List<@Nullable String>> rows) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(columns.stream().map(column -> formatCell(column.name())).toList());
    rows.forEach(row -> lines.add(row.stream().map(ResultPrinter::formatCell).toList()));
    int[] widths =
        IntStream.range(0, columns.size())
            .map(
                index -> lines.stream().mapToInt(line -> getWidth(line.get(index))).max().orElse(0))
            .toArray();
    lines.add(1, Arrays.stream(widths).mapToObj("-"::repeat).toList());
    for (List<String> cells : lines) {
      StringBuilder line = new StringBuilder();
      for (int index = 0; index < cells.size(); index++) {
        String cell = cells.get(index);
        String padding = " ".repeat(widths[index] - getWidth(cell));
        line.append(columns.get(index).numeric() ? padding + cell : cell + padding)
            .append(COLUMN_GAP);
      }
      output.append(line.toString().stripTrailing()).append('\n');
    }
  }

  private void printCsv(
      TextResult result, boolean hasHeader, UnaryOperator<@Nullable String> escaper)
      throws IOException {
    CsvWriter csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(
                format == Format.SPREADSHEET ? QuoteStrategies.NON_EMPTY : QuoteStrategies.EMPTY)
            .build(output);
    if (hasHeader) {
      csv.writeRecord(result.columns().stream().map(TextResult.Column::name).map(escaper).toList());
    }
    result.rows().forEach(row -> csv.writeRecord(row.stream().map(escaper).toList()));
    csv.flush();
  }

  private static String formatCell(@Nullable String value) {
    return value == null ? "NULL" : TerminalText.escapeText(value);
  }

  private static int getWidth(String text) {
    return new AttributedString(text).columnLength();
  }

  private static String formatRowCount(long rowCount) {
    return String.format(Locale.ROOT, "%,d %s", rowCount, rowCount == 1 ? "row" : "rows");
  }
}
