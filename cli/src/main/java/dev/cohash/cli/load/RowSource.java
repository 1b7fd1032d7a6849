package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A file's records, as text. */
interface RowSource extends Closeable {
  /** How a file's numbers are written, where no option says so. */
  enum NumberStyle {
    /** Converted from a binary type by the source; options do not apply. */
    TYPED,
    /** In the name of a directory, which has decimal points whatever its files have. */
    PATH,
    /** Between commas, which programs write only with decimal points. */
    DECIMAL_POINT,
    /** Between other delimiters, which spreadsheets choose where decimals have commas. */
    UNKNOWN
  }

  interface RowListener {
    /** {@code fields} is valid only during the call. */
    void acceptRow(long lineNumber, @Nullable String[] fields);
  }

  /** Opens a file by the signature at its start, whatever its name. */
  static RowSource openFile(
      Path path, Table table, FileOptions options, LongConsumer positionListener)
      throws IOException {
    String signature;
    try (InputStream input = Files.newInputStream(path)) {
      signature = new String(input.readNBytes(4), ISO_8859_1);
    }
    return switch (signature) {
      case "" -> throw BadRows.createFormatError("the file is empty", null);
      case "PAR1" -> new ParquetSource(path, table, options, positionListener);
      case "PK\u0003\u0004", "\u00D0\u00CF\u0011\u00E0" ->
          throw BadRows.createFormatError(
              "the file is a workbook or a ZIP archive", "Save it as \"CSV UTF-8\", or unpack it.");
      default ->
          new CsvSource(
              path, signature.startsWith("\u001F\u008B"), table, options, positionListener);
    };
  }

  List<String> getFieldNames();

  NumberStyle getNumberStyle();

  /** Returns whether the file stores a field as text, and not as a binary type. */
  default boolean isTextField(int fieldIndex) {
    return true;
  }

  /**
   * Reads every record. Line numbers increase; in a file without lines they count the records.
   *
   * @param layout a column for each field
   * @param errorListener receives the error of each malformed record
   */
  void readRows(Table layout, RowListener listener, Consumer<SqlException> errorListener)
      throws IOException;
}
