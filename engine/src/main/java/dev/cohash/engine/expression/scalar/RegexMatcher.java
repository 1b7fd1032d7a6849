package dev.cohash.engine.expression.scalar;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the successive matches of a pattern in one text. RE2 finds where a match starts. Its end
 * and its groups follow PostgreSQL's rules, which differ from Perl's: the first quantifier decides
 * whether the whole match is the longest or the shortest, and earlier parts choose before later
 * ones. They are computed from the sets of positions at which each part can end or start.
 */
final class RegexMatcher {
  /** Bounds the time of one match, which nested repetitions can make polynomial in its length. */
  private static final long MAX_STEP_COUNT = 1 << 26;

  /** A search of at most this many steps needs no checkpoint, and so can use a faster scan. */
  private static final long MAX_UNCHECKED_STEP_COUNT = 1 << 16;

  /**
   * A pattern in both forms; {@code automaton} finds the leftmost longest match.
   *
   * @param size about the number of instructions of {@code automaton}
   */
  record Compiled(Pattern automaton, RegexParser.Part tree, int size) {
    Matcher createFinder(String text) {
      return automaton.matcher(
          (long) size * text.length() > MAX_UNCHECKED_STEP_COUNT
              ? TextSearch.addCheckpoints(text)
              : text);
    }
  }

  private final Compiled pattern;
  private final String text;
  private final Matcher finder;
  private final @Nullable String[] groups;
  private int start;
  private int end;
  private int nextSearchStart;
  private long stepCount;

  RegexMatcher(Compiled pattern, String text) {
    this.pattern = pattern;
    this.text = text;
    finder = pattern.createFinder(text);
    groups = new String[pattern.automaton().groupCount() + 1];
  }

  boolean findNextMatch() {
    Checkpoints.passCheckpoint();
    if (nextSearchStart > text.length() || !finder.find(nextSearchStart)) {
      return false;
    }
    start = finder.start();
    end = finder.end();
    stepCount = 0;
    RegexNode root = pattern.tree().node();
    if (pattern.tree().isShortest()) {
      end = start + findPositions(root, 0, true).nextSetBit(0);
    }
    Arrays.fill(groups, null);
    groups[0] = text.substring(start, end);
    assignGroups(root, 0, end - start);
    boolean isEmpty = start == end;
    nextSearchStart =
        end + (!isEmpty ? 0 : end < text.length() ? Character.charCount(text.codePointAt(end)) : 1);
    return true;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  /** Returns the whole match, and then each capture group; null for one that took no part. */
  List<@Nullable String> getGroups() {
    return Arrays.asList(groups);
  }

  /** {@code node} matches {@code [from, to)}. All positions count from the start of the match. */
  private void assignGroups(RegexNode node, int from, int to) {
    if (!node.hasCapture()) {
      return;
    }
    switch (node) {
      case RegexNode.Capture capture -> {
        groups[capture.group()] = text.substring(start + from, start + to);
        assignGroups(capture.item(), from, to);
      }
      case RegexNode.Concatenation pair -> {
        BitSet middles = findPositions(pair.left(), from, true);
        middles.and(findPositions(pair.right(), to, false));
        int middle = pair.isLeftShortest() ? middles.nextSetBit(0) : middles.length() - 1;
        assignGroups(pair.left(), from, middle);
        assignGroups(pair.right(), middle, to);
      }
      case RegexNode.Alternation choice ->
          choice.branches().stream()
              .filter(branch -> findPositions(branch, from, true).get(to))
              .findFirst()
              .ifPresent(branch -> assignGroups(branch, from, to));
      case RegexNode.Repetition repetition -> assignLastRepetition(repetition, from, to);
      default -> {}
    }
  }

  private void assignLastRepetition(RegexNode.Repetition repetition, int from, int to) {
    RegexNode item = repetition.item();
    if (from == to && (repetition.isItemShortest() || !findPositions(item, from, true).get(to))) {
      return;
    }
    int itemStart = from;
    BitSet restStarts = null;
    for (int next = from, count = 1; next < to; count++) {
      if (restStarts == null || repetition.max() != RegexNode.UNBOUNDED) {
        RegexNode rest = new RegexNode.Repetition(item, 0, repetition.max() - count, false);
        restStarts = findPositions(rest, to, false);
      }
      itemStart = next;
      BitSet ends = findPositions(item, itemStart, true);
      ends.and(restStarts);
      next = repetition.isItemShortest() ? ends.nextSetBit(itemStart + 1) : ends.length() - 1;
    }
    assignGroups(item, itemStart, to);
  }

  /** Returns where {@code node} can end if it starts at {@code position}, or the reverse. */
  private BitSet findPositions(RegexNode node, int position, boolean isForward) {
    BitSet positions = new BitSet();
    positions.set(position);
    return advancePositions(node, positions, isForward);
  }

  /** Does not modify {@code positions}. */
  private BitSet advancePositions(RegexNode node, BitSet positions, boolean isForward) {
    Checkpoints.passCheckpoint();
    stepCount += 1 + positions.cardinality() + positions.length() / Long.SIZE;
    if (stepCount > MAX_STEP_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the groups of regular expression \"%s\" take more than %d steps in a match of %d characters"
              .formatted(pattern.automaton().pattern(), MAX_STEP_COUNT, end - start));
    }
    return switch (node) {
      case RegexNode.SingleCharacter character -> readCharacter(character, positions, isForward);
      case RegexNode.Assertion assertion -> {
        BitSet result = new BitSet();
        positions.stream().filter(index -> holdsAt(assertion, start + index)).forEach(result::set);
        yield result;
      }
      case RegexNode.Sequence sequence -> advanceInTurn(sequence.items(), positions, isForward);
      case RegexNode.Concatenation pair ->
          advanceInTurn(List.of(pair.left(), pair.right()), positions, isForward);
      case RegexNode.Alternation choice -> {
        BitSet result = new BitSet();
        choice.branches().forEach(item -> result.or(advancePositions(item, positions, isForward)));
        yield result;
      }
      case RegexNode.Repetition repetition -> {
        RegexNode item = repetition.item();
        BitSet added =
            advanceInTurn(Collections.nCopies(repetition.min(), item), positions, isForward);
        BitSet result = (BitSet) added.clone();
        for (int count = repetition.min(); count < repetition.max() && !added.isEmpty(); count++) {
          added = (BitSet) advancePositions(item, added, isForward).clone();
          added.andNot(result);
          result.or(added);
        }
        yield result;
      }
      case RegexNode.Capture capture -> advancePositions(capture.item(), positions, isForward);
    };
  }

  private BitSet advanceInTurn(List<RegexNode> items, BitSet positions, boolean isForward) {
    BitSet result = positions;
    for (RegexNode item : isForward ? items : items.reversed()) {
      result = advancePositions(item, result, isForward);
    }
    return result;
  }

  private BitSet readCharacter(
      RegexNode.SingleCharacter character, BitSet positions, boolean isForward) {
    BitSet result = new BitSet();
    for (int index = positions.nextSetBit(0); index >= 0; index = positions.nextSetBit(index + 1)) {
      if (isForward ? start + index < end : index > 0) {
        int codePoint =
            isForward ? text.codePointAt(start + index) : text.codePointBefore(start + index);
        if (character.accepts().test(codePoint)) {
          result.set(index + (isForward ? 1 : -1) * Character.charCount(codePoint));
        }
      }
    }
    return result;
  }

  private boolean holdsAt(RegexNode.Assertion assertion, int index) {
    return switch (assertion.symbol()) {
      case '^' -> index == 0;
      case '$' -> index == text.length();
      default ->
          (isWordCharacter(index - 1) != isWordCharacter(index)) == (assertion.symbol() == 'b');
    };
  }

  private boolean isWordCharacter(int index) {
    char character = index >= 0 && index < text.length() ? text.charAt(index) : ' ';
    return character == '_' || (character < 128 && Character.isLetterOrDigit(character));
  }
}
