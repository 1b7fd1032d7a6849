package dev.cohash.launcher;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Translates the TLS settings of libpq, most of which the JDBC driver would ignore. */
public final class TlsParameters {
  private static final Map<String, String> VARIABLES_BY_PARAMETER =
      Map.of(
          "sslmode", "PGSSLMODE",
          "sslrootcert", "PGSSLROOTCERT",
          "channel_binding", "PGCHANNELBINDING");
  private static final List<String> UNSUPPORTED_PARAMETERS =
      List.of("sslcrl", "sslcrldir", "ssl_min_protocol_version", "require_auth", "requiressl");
  private static final Set<String> UNVERIFIED_MODES = Set.of("allow", "prefer", "require");

  private TlsParameters() {}

  /** Adds the settings of {@code environment} that a user's {@code url} lacks. */
  public static String addDefaults(String url, Map<String, String> environment) {
    Map<String, String> parameters = parseParameters(url);
    VARIABLES_BY_PARAMETER.forEach(
        (name, variable) -> {
          String value = environment.getOrDefault(variable, "");
          // The driver would prefer an sslmode to the URL's "ssl".
          if (!value.isEmpty() && !(name.equals("sslmode") && parameters.containsKey("ssl"))) {
            parameters.putIfAbsent(name, SqlUrl.encodePercents(value));
          }
        });
    if (environment.getOrDefault("PGREQUIRESSL", "").startsWith("1")
        && !parameters.containsKey("ssl")) {
      parameters.putIfAbsent("sslmode", "require");
    }
    return replaceParameters(url, parameters);
  }

  /** Returns {@code url} with the parameters that make the driver check what libpq would. */
  static String translateUrl(String url) throws SQLException {
    Map<String, String> parameters = parseParameters(url);
    for (String name : UNSUPPORTED_PARAMETERS) {
      if (parameters.containsKey(name)) {
        throw new SQLException("the URL parameter %s is not supported".formatted(name), "0A000");
      }
    }
    String channelBinding = parameters.remove("channel_binding");
    if (channelBinding != null) {
      parameters.putIfAbsent("channelBinding", channelBinding);
    }
    // The driver's own "ssl" means verify-full.
    String mode = parameters.getOrDefault("sslmode", parameters.containsKey("ssl") ? "" : "prefer");
    boolean hasRootCertificate =
        !parameters.getOrDefault("sslrootcert", "").isEmpty()
            || (mode.equals("require")
                && Files.exists(Path.of(System.getProperty("user.home"), ".postgresql/root.crt")));
    if (hasRootCertificate && UNVERIFIED_MODES.contains(mode)) {
      parameters.put("sslmode", "verify-ca");
    }
    return replaceParameters(url, parameters);
  }

  /** The values stay percent-encoded. */
  private static Map<String, String> parseParameters(String url) {
    Map<String, String> parameters = new LinkedHashMap<>();
    String query = url.substring(findQueryStart(url)).replaceFirst("^\\?", "");
    for (String parameter : Splitter.on('&').omitEmptyStrings().split(query)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(parameter);
      parameters.put(parts.getFirst(), parts.size() == 1 ? "" : parts.getLast());
    }
    return parameters;
  }

  private static String replaceParameters(String url, Map<String, String> parameters) {
    return url.substring(0, findQueryStart(url))
        + (parameters.isEmpty() ? "" : "?")
        + Joiner.on('&').withKeyValueSeparator('=').join(parameters);
  }

  /** A password may have a question mark. */
  private static int findQueryStart(String url) {
    int index = url.indexOf('?', url.indexOf('@') + 1);
    return index < 0 ? url.length() : index;
  }
}
