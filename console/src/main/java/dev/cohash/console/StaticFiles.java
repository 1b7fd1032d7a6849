package dev.cohash.console;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The files of the web console. No request path is ever resolved against the class path. */
final class StaticFiles {
  private static final String INDEX_FILE = "index.html";
  private static final List<String> FILE_NAMES =
      List.of(
          INDEX_FILE,
          "console.css",
          "icon.svg",
          "api.js",
          "bars.js",
          "chart.js",
          "lines.js",
          "plot.js",
          "cluster.js",
          "export.js",
          "dom.js",
          "editor.js",
          "history.js",
          "main.js",
          "records.js",
          "saved.js",
          "query.js",
          "result.js",
          "schema.js");
  private static final String CODEMIRROR_DIRECTORY =
      "/META-INF/resources/webjars/codemirror/5.65.21/";
  private static final List<String> CODEMIRROR_FILE_NAMES =
      List.of(
          "lib/codemirror.css",
          "lib/codemirror.js",
          "mode/sql/sql.js",
          "addon/display/placeholder.js",
          "addon/hint/show-hint.css",
          "addon/hint/show-hint.js",
          "addon/hint/sql-hint.js");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private StaticFiles() {}

  /** Returns the response for each path. */
  static Map<String, Response> listFiles() {
    Map<String, Response> files = new HashMap<>();
    for (String name : FILE_NAMES) {
      files.put(name.equals(INDEX_FILE) ? "/" : "/" + name, readFile("web/" + name));
    }
    for (String name : CODEMIRROR_FILE_NAMES) {
      files.put("/codemirror/" + name, readFile(CODEMIRROR_DIRECTORY + name));
    }
    return files;
  }

  private static Response readFile(String name) {
    try {
      return new Response(
          200,
          Objects.requireNonNull(CONTENT_TYPES.get(Files.getFileExtension(name)))
              + "; charset=utf-8",
          Resources.toByteArray(Resources.getResource(StaticFiles.class, name)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
