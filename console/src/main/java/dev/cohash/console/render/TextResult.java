package dev.cohash.console.render;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result as a client receives it, with values in PostgreSQL's text format. */
public record TextResult(
    List<Column> columns, List<List<@Nullable String>> rows, @Nullable Label label) {
  public record Column(String name, boolean numeric) {}
}
