package dev.cohash.engine.expression.scalar;

import dev.cohash.common.Checkpoints;

/** Searches text, which takes quadratic time at worst, and passes checkpoints meanwhile. */
final class TextSearch {
  /** {@link String#indexOf} compares at most this many characters at each position. */
  private static final int MAX_PREFIX_LENGTH = 32;

  /** A text whose every access passes a checkpoint. */
  private record CheckedText(String text) implements CharSequence {
    @Override
    public int length() {
      return text.length();
    }

    @Override
    public char charAt(int index) {
      Checkpoints.passCheckpoint();
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private TextSearch() {}

  /** Returns {@code text.indexOf(target, start)}. */
  static int findText(String text, String target, int start) {
    if (target.length() <= MAX_PREFIX_LENGTH) {
      return text.indexOf(target, start);
    }
    String prefix = target.substring(0, MAX_PREFIX_LENGTH);
    int index = text.indexOf(prefix, start);
    while (index >= 0 && !text.startsWith(target, index)) {
      Checkpoints.passCheckpoint();
      index = text.indexOf(prefix, index + 1);
    }
    return index;
  }

  /** Returns {@code characters.indexOf(codePoint)}, for a caller that searches repeatedly. */
  static int findCodePoint(String characters, int codePoint) {
    Checkpoints.passCheckpoint();
    return characters.indexOf(codePoint);
  }

  /** Returns {@code text} for a library's matcher, which passes checkpoints as it reads it. */
  static CharSequence addCheckpoints(String text) {
    return new CheckedText(text);
  }
}
