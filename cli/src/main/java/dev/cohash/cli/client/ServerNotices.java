package dev.cohash.cli.client;

import dev.cohash.common.query.AnswerLayout;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;

/** Reads the server's notices, which JDBC reports as warnings. */
public final class ServerNotices {
  private ServerNotices() {}

  public static List<String> listMessages(@Nullable SQLWarning firstWarning) {
    List<String> messages = new ArrayList<>();
    for (SQLWarning warning = firstWarning; warning != null; warning = warning.getNextWarning()) {
      messages.add(String.valueOf(warning.getMessage()));
    }
    return messages;
  }

  /** Returns the layout in the column field of the label's notice; empty without that notice. */
  public static AnswerLayout findLayout(@Nullable SQLWarning firstWarning) {
    for (SQLWarning warning = firstWarning; warning != null; warning = warning.getNextWarning()) {
      String text =
          warning instanceof PSQLWarning notice ? notice.getServerErrorMessage().getColumn() : null;
      if (text != null) {
        return AnswerLayout.parseText(text);
      }
    }
    return AnswerLayout.EMPTY;
  }
}
