package dev.cohash.engine.expression.scalar;

import java.util.List;
import java.util.function.IntPredicate;

/** A part of a regular expression, in the shape by which PostgreSQL assigns its capture groups. */
sealed interface RegexNode {
  int UNBOUNDED = Integer.MAX_VALUE;

  record SingleCharacter(IntPredicate accepts) implements RegexNode {}

  /** Matches no character, at a position that {@code symbol} describes: one of ^, $, b and B. */
  record Assertion(char symbol) implements RegexNode {}

  /** Has no capture group. */
  record Sequence(List<RegexNode> items) implements RegexNode {}

  /** Gives {@code left} the shortest or the longest text that leaves a match for {@code right}. */
  record Concatenation(RegexNode left, RegexNode right, boolean isLeftShortest)
      implements RegexNode {}

  record Alternation(List<RegexNode> branches) implements RegexNode {}

  record Repetition(RegexNode item, int min, int max, boolean isItemShortest)
      implements RegexNode {}

  record Capture(RegexNode item, int group) implements RegexNode {}

  /** Returns whether this node or one below it is a {@link Capture}. */
  default boolean hasCapture() {
    return switch (this) {
      case Capture _ -> true;
      case Concatenation pair -> pair.left().hasCapture() || pair.right().hasCapture();
      case Alternation choice -> choice.branches().stream().anyMatch(RegexNode::hasCapture);
      case Repetition repetition -> repetition.item().hasCapture();
      case SingleCharacter _, Assertion _, Sequence _ -> false;
    };
  }
}
