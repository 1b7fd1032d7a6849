package dev.cohash.engine.expression.scalar;

import com.google.re2j.PatternSyntaxException;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses a pattern within the {@link RegexLimits}, and derives which parts prefer the longest or
 * the shortest match by the "Regular Expression Matching Rules" of PostgreSQL's manual. RE2
 * compiles the pattern afterwards, and reports the remaining syntax errors.
 */
final class RegexParser {
  private static final int MAX_DEPTH = 200;
  private static final int ASCII_COUNT = 128;
  private static final Pattern QUANTIFIER =
      Pattern.compile(
          "(?:(?<symbol>[*+?])|\\{(?<min>\\d+)(?<comma>,(?<max>\\d+)?)?})(?<lazy>\\?)?");
  private static final Pattern BRACKETS =
      Pattern.compile("\\[\\^?+]?+(?:\\[:\\^?\\w+:]|\\\\.|[^]])*+]", Pattern.DOTALL);
  private static final Pattern SINGLE_CHARACTER =
      Pattern.compile(
          BRACKETS.pattern()
              + "|\\\\(?:0[0-7]{0,2}|x\\p{XDigit}{2}(?!\\p{XDigit})|[dDwWafnrtv]|\\P{Alnum})|[^\\\\(]",
          Pattern.DOTALL);

  /** The escapes and groups that are valid only in RE2. */
  private static final Pattern RE2_EXTENSION =
      Pattern.compile("\\\\(?:[pPQx]|[1-7][0-7])|\\(\\?(?:[-imsU]|P?<\\w)");

  private static final int MAX_BOUND_DIGITS = 4;

  private static final Map<String, Character> ASSERTIONS =
      Map.of("^", '^', "\\A", '^', "$", '$', "\\z", '$', "\\b", 'b', "\\B", 'B');

  enum Preference {
    NONE,
    LONGEST,
    SHORTEST;

    Preference orElse(Preference other) {
      return this == NONE ? other : this;
    }

    boolean conflictsWith(Preference other) {
      return this != NONE && other != NONE && this != other;
    }
  }

  /** {@code isMixed} says that {@code node} has parts of both preferences. */
  record Part(RegexNode node, Preference preference, boolean isMixed) {
    boolean isShortest() {
      return preference == Preference.SHORTEST;
    }

    boolean mixesWith(Part other) {
      return isMixed || other.isMixed || preference.conflictsWith(other.preference);
    }
  }

  /** {@code size} is about the number of instructions of the pattern's automaton. */
  record Tree(Part root, int size) {}

  private final String pattern;
  private final int flags;
  private final Map<String, RegexNode> charactersByText = new HashMap<>();
  private int position;
  private int groupCount;
  private long size;
  private long foldingSize;

  private RegexParser(String pattern, int flags) {
    this.pattern = pattern;
    this.flags = flags;
  }

  /** {@code flags} are those of RE2. */
  static Tree parsePattern(String pattern, int flags) {
    RegexParser parser = new RegexParser(pattern, flags);
    Part root = parser.parseAlternation(0);
    return new Tree(root, (int) parser.size);
  }

  /** Returns the end of the bracket expression at {@code start}, or {@code start} without one. */
  static int findBracketEnd(String pattern, int start) {
    Matcher matcher = BRACKETS.matcher(pattern).region(start, pattern.length());
    return matcher.lookingAt() ? matcher.end() : start;
  }

  private Part parseAlternation(int depth) {
    List<Part> branches = new ArrayList<>();
    do {
      size += branches.isEmpty() ? 0 : 1;
      branches.add(parseBranch(depth));
    } while (consumeText("|"));
    return branches.size() == 1
        ? branches.getFirst()
        : new Part(
            new RegexNode.Alternation(branches.stream().map(Part::node).toList()),
            Preference.LONGEST,
            branches.stream().anyMatch(branch -> branch.isMixed() || branch.isShortest()));
  }

  /** Leading atoms count as one, up to the first with a capture group or another preference. */
  private Part parseBranch(int depth) {
    if (depth > MAX_DEPTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "regular expression has more than %d levels or groups".formatted(MAX_DEPTH));
    }
    List<RegexNode> items = new ArrayList<>();
    Part prefix = new Part(new RegexNode.Sequence(items), Preference.NONE, false);
    while (position < pattern.length() && "|)".indexOf(pattern.charAt(position)) < 0) {
      Checkpoints.passCheckpoint();
      long precedingSize = size++;
      Part atom = applyQuantifier(parseAtom(depth), precedingSize);
      RegexLimits.checkSize(size + foldingSize);
      RegexLimits.checkSequenceLength(items.size());
      if (atom.node().hasCapture() || prefix.mixesWith(atom)) {
        return concatenateParts(prefix, concatenateParts(atom, parseBranch(depth + 1)));
      }
      items.add(atom.node());
      prefix = new Part(prefix.node(), prefix.preference().orElse(atom.preference()), false);
    }
    return prefix;
  }

  private static Part concatenateParts(Part left, Part right) {
    return new Part(
        new RegexNode.Concatenation(left.node(), right.node(), left.isShortest()),
        left.preference().orElse(right.preference()),
        left.mixesWith(right));
  }

  private Part parseAtom(int depth) {
    boolean captures = pattern.startsWith("(", position) && !pattern.startsWith("(?", position);
    if (consumeText(captures ? "(" : "(?:")) {
      int group = captures ? ++groupCount : 0;
      Part inner = parseAlternation(depth + 1);
      if (!consumeText(")")) {
        throw new PatternSyntaxException("missing closing )", pattern);
      }
      return captures
          ? new Part(
              new RegexNode.Capture(inner.node(), group), inner.preference(), inner.isMixed())
          : inner;
    }
    for (Map.Entry<String, Character> assertion : ASSERTIONS.entrySet()) {
      if (consumeText(assertion.getKey())) {
        return new Part(new RegexNode.Assertion(assertion.getValue()), Preference.NONE, false);
      }
    }
    Matcher character = findToken(SINGLE_CHARACTER);
    if (character == null) {
      if (!RE2_EXTENSION.matcher(pattern).region(position, pattern.length()).lookingAt()) {
        throw new PatternSyntaxException("invalid escape sequence or group", pattern);
      }
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the escape or option at \"%s\" of a regular expression is not supported"
              .formatted(pattern.substring(position)));
    }
    if ((flags & com.google.re2j.Pattern.CASE_INSENSITIVE) != 0) {
      foldingSize += RegexLimits.measureFolding(character.group());
      RegexLimits.checkSize(size + foldingSize);
    }
    return new Part(
        charactersByText.computeIfAbsent(character.group(), this::compileCharacter),
        Preference.NONE,
        false);
  }

  private RegexNode compileCharacter(String text) {
    var compiled = com.google.re2j.Pattern.compile(text, flags);
    IntPredicate accepts = codePoint -> compiled.matches(Character.toString(codePoint));
    BitSet ascii = new BitSet();
    IntStream.range(0, ASCII_COUNT).filter(accepts).forEach(ascii::set);
    return new RegexNode.SingleCharacter(
        codePoint -> codePoint < ASCII_COUNT ? ascii.get(codePoint) : accepts.test(codePoint));
  }

  /** {@code precedingSize} is the size of the pattern before {@code atom}. */
  private Part applyQuantifier(Part atom, long precedingSize) {
    Matcher quantifier = findToken(QUANTIFIER);
    if (quantifier == null) {
      return atom;
    }
    String symbol = quantifier.group("symbol");
    Preference stated = quantifier.group("lazy") == null ? Preference.LONGEST : Preference.SHORTEST;
    if (symbol != null) {
      return repeatAtom(
          atom, symbol.equals("+") ? 1 : 0, symbol.equals("?") ? 1 : RegexNode.UNBOUNDED, stated);
    }
    int min = parseBound(quantifier.group("min"));
    String max = quantifier.group("max");
    size += (size - precedingSize) * Math.max(0, (max == null ? min : parseBound(max)) - 1);
    return quantifier.group("comma") == null
        ? repeatAtom(atom, min, min, Preference.NONE)
        : repeatAtom(atom, min, max == null ? RegexNode.UNBOUNDED : parseBound(max), stated);
  }

  private int parseBound(String digits) {
    if (digits.length() > MAX_BOUND_DIGITS) {
      throw new PatternSyntaxException("invalid repeat count", pattern);
    }
    return Integer.parseInt(digits);
  }

  private static Part repeatAtom(Part atom, int min, int max, Preference stated) {
    if (max == 0) {
      return new Part(new RegexNode.Sequence(List.of()), Preference.NONE, false);
    }
    Preference preference = stated.orElse(atom.preference());
    RegexNode item = atom.node();
    RegexNode node = new RegexNode.Repetition(item, min, max, atom.isShortest());
    if (min > 0 && item.hasCapture()) {
      // Only the last repetition captures, and the others count as one.
      int otherMax = max == RegexNode.UNBOUNDED ? max : max - 1;
      RegexNode others = new RegexNode.Repetition(item, min - 1, otherMax, false);
      node =
          new RegexNode.Concatenation(
              new RegexNode.Sequence(List.of(others)), item, preference == Preference.SHORTEST);
    }
    return new Part(node, preference, atom.isMixed() || stated.conflictsWith(atom.preference()));
  }

  private boolean consumeText(String text) {
    boolean matches = pattern.startsWith(text, position);
    position += matches ? text.length() : 0;
    return matches;
  }

  private @Nullable Matcher findToken(Pattern token) {
    Matcher matcher = token.matcher(pattern).region(position, pattern.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    position = matcher.end();
    return matcher;
  }
}
