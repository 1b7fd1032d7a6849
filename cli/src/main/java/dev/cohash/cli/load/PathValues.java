package dev.cohash.cli.load;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The column values that the path of a file supplies, in the order of the table's columns.
 *
 * @param rawTexts as the path spells them, whatever the types of the columns
 * @param texts as they are sent, which batch ids hashed before release 0.5.0
 * @param canonicalTexts equal for every spelling of a value
 */
record PathValues(
    List<@Nullable String> rawTexts,
    List<@Nullable String> texts,
    List<@Nullable String> canonicalTexts) {}
