package dev.cohash.cli.client;

import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
}
