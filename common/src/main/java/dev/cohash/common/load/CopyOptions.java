package dev.cohash.common.load;

import java.util.Set;

/**
 * The validated options of a COPY statement, with PostgreSQL's defaults filled in.
 *
 * @param quote used only by {@link Format#CSV}, as are {@code escape} and the column name sets
 * @param forceNullColumns columns in which a quoted {@code nullString} is NULL too
 * @param forceNotNullColumns columns in which an unquoted {@code nullString} is not NULL
 */
public record CopyOptions(
    Format format,
    Header header,
    char delimiter,
    String nullString,
    char quote,
    char escape,
    Set<String> forceNullColumns,
    Set<String> forceNotNullColumns) {

  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  /** Whether the first line holds column names; MATCH also checks them on input. */
  public enum Header {
    ABSENT,
    PRESENT,
    MATCH
  }

  public boolean isBinary() {
    return format == Format.BINARY;
  }
}
