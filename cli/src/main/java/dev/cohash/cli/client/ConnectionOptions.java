package dev.cohash.cli.client;

import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.SqlUrl;
import dev.cohash.launcher.TlsParameters;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help;
import picocli.CommandLine.Option;

/** The options that name the coordinators of a cluster. */
public final class ConnectionOptions {
  private static final String LOGIN_TIMEOUT_SECONDS = "15";

  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:COHASH_URL}",
      showDefaultValue = Help.Visibility.NEVER,
      description =
          "postgresql://USER[:PASSWORD]@HOST:PORT/cohash; repeat it for further coordinators. The default is COHASH_URL, and the default password PGPASSWORD.")
  private List<String> urls = new ArrayList<>();

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Connects as admin to the local cluster in this directory.")
  private @Nullable Path directory;

  /**
   * Connects to the first coordinator that responds, starting at {@code firstIndex} modulo their
   * count. {@code driverProperties} are those of the PostgreSQL JDBC driver.
   */
  public Connection openConnection(int firstIndex, Properties driverProperties)
      throws IOException, SQLException {
    List<String> candidates =
        listUrls().stream().map(url -> TlsParameters.addDefaults(url, System.getenv())).toList();
    Properties properties = new Properties();
    properties.setProperty("loginTimeout", LOGIN_TIMEOUT_SECONDS);
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty("socketFactory", WatchedSocketFactory.class.getName());
    properties.putAll(driverProperties);
    for (int offset = 0; ; offset++) {
      try {
        return SqlUrl.openConnection(
            candidates.get((firstIndex + offset) % candidates.size()), properties);
      } catch (SQLException e) {
        if (offset == candidates.size() - 1 || !isConnectionFailure(e)) {
          throw e;
        }
      }
    }
  }

  public static boolean isConnectionFailure(SQLException error) {
    return String.valueOf(error.getSQLState()).startsWith("080");
  }

  /** Returns the message of {@code error}, with the cause that the driver omits. */
  public static String describeError(SQLException error) {
    return error.getCause() instanceof IOException cause && cause.getMessage() != null
        ? "%s (%s)".formatted(error.getMessage(), cause.getMessage())
        : String.valueOf(error.getMessage());
  }

  private List<String> listUrls() throws IOException {
    if (directory != null) {
      return LocalCluster.openCluster(directory).getSqlUrls();
    }
    if (urls.isEmpty()) {
      throw new IllegalArgumentException(
          "name a cluster with --url, --directory or the variable COHASH_URL");
    }
    return urls;
  }
}
