package dev.cohash.coordinator.settings;

import dev.cohash.pgwire.ClientSession;
import java.util.Set;
import java.util.regex.Pattern;

/** Classifies clients by their {@code application_name}. Most are in neither class. */
final class ClientNames {
  private static final Pattern LABEL_DROPPING_NAME =
      Pattern.compile(
          "superset|metabase|tableau|looker|grafana|redash|power[ _-]?bi|quicksight|qlik|lightdash"
              + "|(?<![a-z])dbt(?![a-z])",
          Pattern.CASE_INSENSITIVE);

  private static final Set<String> SHELL_NAMES =
      Set.of("psql", "pgcli", ClientSession.SHELL_APPLICATION_NAME);

  private ClientNames() {}

  /** Returns whether the client is known to keep only the columns that it selected. */
  static boolean dropsLabel(String applicationName) {
    return LABEL_DROPPING_NAME.matcher(applicationName).find();
  }

  /** Returns whether the client is known to display every column of a result. */
  static boolean showsLabel(String applicationName) {
    return SHELL_NAMES.contains(applicationName);
  }
}
