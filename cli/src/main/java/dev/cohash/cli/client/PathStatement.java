package dev.cohash.cli.client;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;

/** Runs a statement that ends with a path, and prints the server's notices. */
public final class PathStatement {
  private PathStatement() {}

  public static void runStatement(
      ConnectionOptions options, String prefix, Path path, PrintWriter output)
      throws IOException, SQLException {
    try (Connection connection = options.openConnection(0, new Properties());
        Statement statement = connection.createStatement()) {
      statement.execute(prefix + " " + statement.enquoteLiteral(path.toAbsolutePath().toString()));
      ServerNotices.listMessages(statement.getWarnings()).forEach(output::println);
      output.flush();
    }
  }
}
