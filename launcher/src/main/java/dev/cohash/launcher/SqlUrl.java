package dev.cohash.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Connects by a libpq URL, {@code postgresql://user:password@host:port[,host:port]/database}. */
public final class SqlUrl {
  private static final Pattern URL =
      Pattern.compile("postgres(?:ql)?://(?<user>[^:@/]+)(?::(?<password>[^@]*))?@(?<location>.+)");

  private SqlUrl() {}

  /** A URL without a password takes it from {@code PGPASSWORD}. */
  public static Connection openConnection(String url) throws SQLException {
    return openConnection(url, new Properties());
  }

  /** The connection fails if the server is silent for {@code timeout}. */
  public static Connection openConnection(String url, Duration timeout) throws SQLException {
    return openConnection(url, createTimeouts(timeout));
  }

  /** For a program that reads the label columns, and so accepts estimates under any role. */
  public static Connection openLabelReader(String url, Duration timeout) throws SQLException {
    Properties properties = createTimeouts(timeout);
    properties.setProperty("options", "-c cohash.answer_mode=best_effort");
    return openConnection(url, properties);
  }

  private static Properties createTimeouts(Duration timeout) {
    Properties properties = new Properties();
    properties.setProperty("connectTimeout", String.valueOf(timeout.toSeconds()));
    properties.setProperty("socketTimeout", String.valueOf(timeout.toSeconds()));
    return properties;
  }

  /** {@code driverProperties} are those of the PostgreSQL JDBC driver. */
  public static Connection openConnection(String url, Properties driverProperties)
      throws SQLException {
    Matcher matcher = URL.matcher(TlsParameters.translateUrl(url));
    if (!matcher.matches()) {
      throw new SQLException(
          "expected a URL of the form postgresql://user:password@host:port/cohash", "08001");
    }
    Properties properties = new Properties();
    properties.putAll(driverProperties);
    properties.setProperty("user", decodePercents(matcher.group("user")));
    String password =
        matcher.group("password") == null
            ? System.getenv("PGPASSWORD")
            : decodePercents(matcher.group("password"));
    if (password != null) {
      properties.setProperty("password", password);
    }
    return DriverManager.getConnection(
        "jdbc:postgresql://" + matcher.group("location"), properties);
  }

  /** Skips the password, which earlier releases stored without percent-encoding. */
  static int getPort(String url) {
    return URI.create(url.replaceFirst("(?s)//.*@", "//")).getPort();
  }

  static String encodePercents(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace("*", "%2A");
  }

  private static String decodePercents(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }
}
