package dev.cohash.cli.load;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.EOFException;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/** The wording of errors in a file's content. */
final class BadRows {
  private BadRows() {}

  static SqlException addFile(BatchFiles.TableFile file, SqlException error) {
    return new SqlException(
        error.getSqlState(), file.path() + ": " + error.getMessage(), error.getHint(), error);
  }

  static SqlException createFormatError(String message, @Nullable String hint) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message, hint);
  }

  static SqlException explainFailure(@Nullable Throwable failure, FileOptions options) {
    return switch (failure) {
      case CharacterCodingException _ ->
          createFormatError(
              "the file is not valid " + options.encoding,
              "Save it as \"CSV UTF-8\", or pass --encoding: windows-1252 for Excel's \"CSV\", UTF-16 for its \"Unicode Text\".");
      case EOFException _ -> createFormatError("the file is truncated", null);
      case null, default -> new SqlException(SqlState.IO_ERROR, "reading failed: " + failure);
    };
  }
}
