package dev.cohash.load.copy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.CopyOptions;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the input of COPY into blocks of whole records, which can be parsed in parallel. It looks
 * only at line breaks, quotes and escapes, and must find the record boundaries and line numbers
 * that {@link CsvSplitter} and {@link TextSplitter} would. These characters are ASCII, and so never
 * part of another character in UTF-8.
 */
final class BlockCutter {
  static final int BLOCK_BYTES = 1 << 20;

  static final int MAX_RECORD_BYTES = 64 << 20;
  private static final int MIN_BUFFER_BYTES = 1 << 12;
  private static final int INCOMPLETE = -1;

  record Block(byte[] bytes, long firstLineNumber, int recordCount) {}

  private final InputStream input;
  private final CopyMemory memory;
  private final boolean isCsv;
  private final LineBreakChecker lineBreaks = new LineBreakChecker();
  private final int maxRecordCount;

  /** The quote of CSV, or the backslash of the text format. */
  private final byte escape;

  /** Inside the quotes of CSV, it precedes a quote or itself. It may be the quote. */
  private final byte quotedEscape;

  private byte[] buffer = new byte[0];
  private int start;
  private int end;
  private boolean isInputFinished;
  private long lineNumber = 1;

  /** The line breaks inside the quotes of the record that {@link #findRecordEnd} last scanned. */
  private int quotedLineCount;

  /** Whether that record ends with a line break, and not with the input. */
  private boolean hasLineBreak;

  BlockCutter(InputStream input, CopyOptions options, int maxRecordCount, CopyMemory memory) {
    this.memory = memory;
    this.input = input;
    this.maxRecordCount = maxRecordCount;
    isCsv = options.format() == CopyOptions.Format.CSV;
    escape = (byte) (isCsv ? options.quote() : '\\');
    quotedEscape = (byte) options.escape();
  }

  /** Returns null at the end of the input, or at a line with only the end marker. */
  @Nullable Block readBlock() throws IOException {
    long firstLineNumber = lineNumber;
    int position = start;
    int recordCount = 0;
    while (recordCount < maxRecordCount) {
      int recordEnd = findRecordEnd(position);
      if (recordEnd == INCOMPLETE && recordCount == 0) {
        fillBuffer();
        position = start;
      } else if (recordEnd == INCOMPLETE) {
        break;
      } else if (recordEnd == position || isEndMarker(position)) {
        lineBreaks.checkLastBreak();
        break;
      } else {
        if (!isLineBreak(buffer[position])) {
          lineBreaks.checkLastBreak();
        }
        if (hasLineBreak) {
          lineBreaks.recordBreak(buffer[recordEnd - 1], lineNumber + quotedLineCount);
        }
        position = recordEnd;
        lineNumber += 1 + quotedLineCount;
        recordCount++;
      }
    }
    byte[] bytes = Arrays.copyOfRange(buffer, start, position);
    start = position;
    return recordCount == 0 ? null : new Block(bytes, firstLineNumber, recordCount);
  }

  /** Returns the position after the line break of the record at {@code recordStart}. */
  private int findRecordEnd(int recordStart) {
    byte[] bytes = buffer;
    int limit = end;
    quotedLineCount = 0;
    hasLineBreak = true;
    for (int position = recordStart; position < limit; position++) {
      byte value = bytes[position];
      if (value > '\r' && value != escape) {
        continue;
      }
      if (value == '\n') {
        return position + 1;
      } else if (value == '\r' && (position + 1 < limit || isInputFinished)) {
        return position + (position + 1 < limit && bytes[position + 1] == '\n' ? 2 : 1);
      } else if (value == escape && !isCsv) {
        position++;
      } else if (value == escape) {
        position = findClosingQuote(position + 1);
      }
    }
    hasLineBreak = false;
    return isInputFinished ? limit : INCOMPLETE;
  }

  /** Returns the end of the buffer if the quoted section is not closed in it. */
  private int findClosingQuote(int fieldStart) {
    for (int position = fieldStart; position < end; position++) {
      byte value = buffer[position];
      if (value == escape) {
        return position;
      } else if (value == quotedEscape
          && position + 1 < end
          && (buffer[position + 1] == escape || buffer[position + 1] == quotedEscape)) {
        position++;
      } else if (value == '\r' || (value == '\n' && buffer[position - 1] != '\r')) {
        quotedLineCount++;
      }
    }
    return end;
  }

  private boolean isEndMarker(int recordStart) {
    int markerEnd = recordStart + CopyParser.END_MARKER.length();
    return markerEnd <= end
        && buffer[recordStart] == CopyParser.END_MARKER.charAt(0)
        && buffer[recordStart + 1] == CopyParser.END_MARKER.charAt(1)
        && (markerEnd == end || isLineBreak(buffer[markerEnd]));
  }

  private static boolean isLineBreak(byte value) {
    return value == '\n' || value == '\r';
  }

  private void fillBuffer() throws IOException {
    int remainingCount = end - start;
    if (remainingCount >= MAX_RECORD_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the record at line %d has more than %d bytes".formatted(lineNumber, MAX_RECORD_BYTES),
          "Look for a quote that is never closed.");
    }
    System.arraycopy(buffer, start, buffer, 0, remainingCount);
    start = 0;
    end = remainingCount;
    if (buffer.length > BLOCK_BYTES && end < BLOCK_BYTES) {
      resizeBuffer(BLOCK_BYTES);
    }
    // The buffer grows as data arrives, so that a short COPY needs little memory.
    do {
      if (end == buffer.length) {
        resizeBuffer(Math.max(MIN_BUFFER_BYTES, 2 * buffer.length));
      }
      end += input.readNBytes(buffer, end, buffer.length - end);
      isInputFinished = end < buffer.length;
    } while (!isInputFinished && buffer.length < BLOCK_BYTES);
  }

  private void resizeBuffer(int length) {
    int oldLength = buffer.length;
    memory.reserveBytes(length);
    buffer = Arrays.copyOf(buffer, length);
    memory.releaseBytes(oldLength);
  }
}
