package dev.cohash.metadata.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/**
 * Ratis renames its temporary file over {@code raft-meta} even if writing it failed, as on a full
 * disk, and then cannot start. The file has the term and the vote, as Java properties.
 */
final class TermFileRepair {
  private static final String TERM_KEY = "term";
  private static final String VOTE_KEY = "votedFor";

  private TermFileRepair() {}

  static boolean isTruncated(Path file) throws IOException {
    if (!Files.exists(file)) {
      return false;
    }
    String text = Files.readString(file, ISO_8859_1);
    Properties properties = new Properties();
    properties.load(new StringReader(text));
    return !text.endsWith("\n")
        || !properties.containsKey(TERM_KEY)
        || !properties.containsKey(VOTE_KEY);
  }

  /** Returns the content of a file with {@code term} and no vote. */
  static String formatTerm(long term) {
    return TERM_KEY + "=" + term + "\n" + VOTE_KEY + "=\n";
  }
}
