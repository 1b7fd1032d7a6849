package dev.cohash.common.catalog;

import java.util.List;

/** A named query, bound again at each use. {@code dependencies} names its tables and views. */
public record View(
    String name, List<String> columnNames, String querySql, List<String> dependencies) {}
