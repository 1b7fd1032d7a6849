package dev.cohash.load.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits PostgreSQL's text format, in which a backslash escapes the next character. */
final class TextSplitter {
  static final String ESCAPE_LETTERS = "bfnrtv";
  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\u000B";

  /** Four bytes, each as an octal escape. */
  private static final int MAX_CODE_POINT_CHARS = 16;

  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})|(?<other>.))", Pattern.DOTALL);

  private final String nullString;
  private final FileHeader header;
  private final RecordBuffer records;
  private final StringBuilder field = new StringBuilder();
  private long lineNumber;

  TextSplitter(String nullString, FileHeader header, RecordBuffer records, long firstLineNumber) {
    this.lineNumber = firstLineNumber;
    this.nullString = nullString;
    this.header = header;
    this.records = records;
  }

  void splitRecords(Reader reader) throws IOException {
    char[] buffer = new char[1 << 16];
    boolean escaped = false;
    boolean afterCarriageReturn = false;
    for (int length; (length = reader.read(buffer)) >= 0; ) {
      for (int index = 0; index < length; index++) {
        char character = buffer[index];
        if (escaped
            || (character != header.delimiter() && character != '\n' && character != '\r')) {
          field.append(character);
        } else if (character == header.delimiter()) {
          finishField();
        } else if (!(afterCarriageReturn && character == '\n')) {
          finishLine();
        }
        afterCarriageReturn = !escaped && character == '\r';
        escaped = !escaped && character == '\\';
      }
      if (field.length() > MAX_CODE_POINT_CHARS * CopyParser.MAX_FIELD_CHARS) {
        throw CopyParser.createFieldLengthError(lineNumber);
      }
    }
    if (!field.isEmpty() || records.getFieldCount() > 0) {
      finishLine();
    }
  }

  private void finishLine() throws CharacterCodingException {
    finishField();
    if (lineNumber > header.lineCount()) {
      records.finishRecord(lineNumber);
    }
    lineNumber++;
  }

  private void finishField() throws CharacterCodingException {
    String text = field.toString();
    field.setLength(0);
    if (lineNumber > header.lineCount()) {
      String value = text.equals(nullString) ? null : unescapeField(text);
      if (value != null) {
        CopyParser.checkFieldLength(value, lineNumber);
      }
      records.addField(value, text.isEmpty());
    }
  }

  /** Octal and hexadecimal escapes denote bytes, so the field is rebuilt in UTF-8. */
  private static String unescapeField(String text) throws CharacterCodingException {
    if (text.indexOf('\\') < 0) {
      return text;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(text);
    int position = 0;
    while (escape.find()) {
      bytes.writeBytes(text.substring(position, escape.start()).getBytes(UTF_8));
      position = escape.end();
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else if (ESCAPE_LETTERS.contains(escape.group("other"))) {
        bytes.write(ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(escape.group("other"))));
      } else {
        bytes.writeBytes(escape.group("other").getBytes(UTF_8));
      }
    }
    bytes.writeBytes(text.substring(position).getBytes(UTF_8));
    return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
  }
}
