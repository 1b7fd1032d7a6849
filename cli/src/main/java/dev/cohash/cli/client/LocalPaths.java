package dev.cohash.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads the paths of a command line. */
public final class LocalPaths {
  /** A URL, {@code HOST:/PATH}, or a home directory that the shell has not expanded. */
  private static final Pattern OTHER_LOCATION = Pattern.compile("(?s)([\\w+.@-]++:/|~(/|$)).*");

  private LocalPaths() {}

  /** Refuses a text that names another location than the relative path that it would be read as. */
  public static Path parsePath(String text) {
    checkArgument(
        !OTHER_LOCATION.matcher(text).matches(),
        "%s is not a local path; URLs, hosts and ~ are not supported here. For a relative path of that name, write ./%s",
        text,
        text);
    return Path.of(text);
  }
}
