package dev.cohash.engine.expression.scalar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class LikePatternTest {
  /** Other entries surround the text, as in a dictionary, and must not match. */
  @Test
  void matchesAsARegularExpressionDoes() {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      String pattern = drawText("%%%_abé", 8, random);
      String text = drawText("abcé", 40, random);
      byte[] bytes = ("ab" + text + drawText("abé", 12, random)).getBytes(UTF_8);

      assertThat(
              new LikePattern(pattern, "").matchesBytes(bytes, 2, 2 + text.getBytes(UTF_8).length))
          .as("%s LIKE %s", text, pattern)
          .isEqualTo(text.matches(pattern.replace("%", ".*").replace('_', '.')));
    }
  }

  private static String drawText(String alphabet, int maxLength, Random random) {
    return random
        .ints(random.nextInt(maxLength + 1), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(joining());
  }
}
