package dev.cohash.console;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.RichText;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * Converts the table in a request to an .xlsx workbook, a row at a time. A value that a spreadsheet
 * cannot represent in its type becomes text, and text is never a formula.
 */
final class WorkbookEndpoint {
  static final String PATH = "/api/v1/xlsx";

  private static final String CONTENT_TYPE =
      "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet";
  private static final int MAX_ROW_COUNT = 100_000;
  private static final int MAX_COLUMN_COUNT = 16_384;
  private static final int MAX_CELL_CHARS = 32_767;
  private static final int BUFFERED_CELL_COUNT = 10_000;
  private static final int MIN_COLUMN_WIDTH = 20;

  /** A spreadsheet keeps 15 significant digits, so it would alter a longer integer part. */
  private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,15}(\\.\\d{1,300})?");

  private static final Pattern FLOAT = Pattern.compile("-?\\d{1,20}(\\.\\d{1,30})?(e[+-]\\d{2})?");

  /** Spreadsheets have no earlier dates, or disagree on their serial numbers. */
  private static final LocalDateTime MIN_TIME = LocalDate.of(1900, 3, 1).atStartOfDay();

  private static final Pattern TIME =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d( \\d\\d:\\d\\d:\\d\\d)?");

  /** What XML cannot carry, and the start of text that a reader would take for such an escape. */
  private static final Pattern ESCAPED_CHARACTER =
      Pattern.compile("[\\x00-\\x08\\x0B-\\x1F\\uFFFE\\uFFFF]|_(?=x\\p{XDigit}{4}_)");

  private static final Pattern TYPE_MODIFIERS = Pattern.compile("\\([\\d, ]{1,20}\\)");

  private static final ObjectReader READER =
      Response.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private record Column(@Nullable String name, @Nullable String type) {}

  private WorkbookEndpoint() {}

  static Response createWorkbook(Request request) throws IOException {
    request.checkJsonContentType();
    return new Response(200, CONTENT_TYPE, convertTable(request.body()));
  }

  /** {@code json} is an object with {@code columns} and then {@code rows}. */
  static byte[] convertTable(byte[] json) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonParser parser = READER.createParser(json);
        Workbook workbook = new Workbook(output, "Cohash", null)) {
      Worksheet sheet = workbook.newWorksheet("Result");
      checkStructure(parser.nextToken() == JsonToken.START_OBJECT);
      String[] types = writeHeader(parser, sheet);
      writeRows(parser, sheet, types);
      checkStructure(parser.nextToken() == JsonToken.END_OBJECT);
    } catch (JacksonException e) {
      throw new HttpException(400, "invalid request body: " + e.getOriginalMessage());
    }
    return output.toByteArray();
  }

  /** Returns the type of each column, without its modifiers. */
  private static String[] writeHeader(JsonParser parser, Worksheet sheet) {
    checkStructure("columns".equals(parser.nextName()));
    checkStructure(parser.nextToken() == JsonToken.START_ARRAY);
    List<String> types = new ArrayList<>();
    while (parser.nextToken() == JsonToken.START_OBJECT) {
      int index = types.size();
      checkLimit("columns", index + 1, MAX_COLUMN_COUNT);
      Column column = READER.forType(Column.class).readValue(parser);
      if (column.name() == null || column.type() == null) {
        throw new HttpException(400, "column %d lacks its name or type".formatted(index + 1));
      }
      writeText(sheet, 0, index, column.name());
      sheet.style(0, index).bold().set();
      sheet.width(index, Math.clamp(column.name().length() + 2, MIN_COLUMN_WIDTH, 60));
      types.add(TYPE_MODIFIERS.matcher(column.type()).replaceFirst(""));
    }
    checkStructure(parser.currentToken() == JsonToken.END_ARRAY);
    sheet.freezePane(0, 1);
    return types.toArray(String[]::new);
  }

  private static void writeRows(JsonParser parser, Worksheet sheet, String[] types)
      throws IOException {
    checkStructure("rows".equals(parser.nextName()));
    checkStructure(parser.nextToken() == JsonToken.START_ARRAY);
    int flushInterval = Math.max(1, BUFFERED_CELL_COUNT / (types.length + 1));
    for (int rowIndex = 1; parser.nextToken() == JsonToken.START_ARRAY; rowIndex++) {
      checkLimit("rows", rowIndex, MAX_ROW_COUNT);
      for (int columnIndex = 0; columnIndex < types.length; columnIndex++) {
        if (parser.nextToken() != JsonToken.VALUE_NULL) {
          checkStructure(parser.currentToken() == JsonToken.VALUE_STRING);
          writeValue(sheet, rowIndex, columnIndex, types[columnIndex], parser.getString());
        }
      }
      checkStructure(parser.nextToken() == JsonToken.END_ARRAY);
      if (rowIndex % flushInterval == 0) {
        sheet.flush();
      }
    }
    checkStructure(parser.currentToken() == JsonToken.END_ARRAY);
  }

  private static void writeValue(
      Worksheet sheet, int rowIndex, int columnIndex, String type, String text) {
    switch (parseValue(type, text)) {
      case BigDecimal number -> sheet.value(rowIndex, columnIndex, number);
      case Boolean flag -> sheet.value(rowIndex, columnIndex, flag);
      case LocalDateTime time -> {
        sheet.value(rowIndex, columnIndex, time);
        sheet
            .style(rowIndex, columnIndex)
            .format(type.equals("date") ? "yyyy-mm-dd" : "yyyy-mm-dd hh:mm:ss")
            .set();
      }
      default -> writeText(sheet, rowIndex, columnIndex, text);
    }
  }

  /** Returns {@code text} itself unless a spreadsheet can represent it as a {@code type}. */
  private static Object parseValue(String type, String text) {
    return switch (type) {
      case "smallint", "integer", "bigint", "numeric" ->
          DECIMAL.matcher(text).matches() ? new BigDecimal(text) : text;
      case "real", "double precision" ->
          FLOAT.matcher(text).matches() ? new BigDecimal(text) : text;
      case "boolean" ->
          switch (text) {
            case "t", "true" -> true;
            case "f", "false" -> false;
            default -> text;
          };
      case "date", "timestamp", "timestamp without time zone" ->
          TIME.matcher(text).matches() ? parseTime(text) : text;
      default -> text;
    };
  }

  private static Object parseTime(String text) {
    try {
      LocalDateTime time =
          LocalDateTime.parse(text.contains(" ") ? text.replace(' ', 'T') : text + "T00:00");
      return time.isBefore(MIN_TIME) ? text : time;
    } catch (DateTimeParseException e) {
      throw new HttpException(400, "invalid date or timestamp: " + e.getMessage());
    }
  }

  private static void writeText(Worksheet sheet, int rowIndex, int columnIndex, String text) {
    if (text.length() > MAX_CELL_CHARS) {
      throw new HttpException(
          400,
          "row %d, column %d has %d characters, and a cell holds %d; export CSV instead"
              .formatted(rowIndex, columnIndex + 1, text.length(), MAX_CELL_CHARS));
    }
    String escaped =
        ESCAPED_CHARACTER
            .matcher(text)
            .replaceAll(match -> "_x%04X_".formatted((int) match.group().charAt(0)));
    if (text.equals(text.strip())) {
      sheet.inlineString(rowIndex, columnIndex, escaped);
    } else {
      // The library writes xml:space="preserve" only for an inline string that is rich text.
      sheet.inlineString(rowIndex, columnIndex, RichText.builder().run(escaped).end().build());
    }
  }

  private static void checkLimit(String noun, int count, int maxCount) {
    if (count > maxCount) {
      throw new HttpException(400, "a workbook can have at most %d %s".formatted(maxCount, noun));
    }
  }

  private static void checkStructure(boolean isValid) {
    if (!isValid) {
      throw new HttpException(
          400,
          "the body must have \"columns\" and then \"rows\", with a string or null for each column");
    }
  }
}
