/** Runs the parser that ANTLR generates from SqlGrammar.g4, and builds syntax trees. */
@NullMarked
package dev.cohash.sql.parser;

import org.jspecify.annotations.NullMarked;
