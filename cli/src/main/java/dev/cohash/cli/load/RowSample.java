package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows with the smallest hashes among the leading rows of a directory's files. A directory
 * retains most of them when its files are extended, corrected, compressed or renamed.
 */
final class RowSample {
  /** Bounds the rows of each file that are parsed twice. */
  static final int LEADING_ROW_COUNT = 1024;

  static final int HASH_CHARS = 8;

  /** After 10% of the rows have changed, the majority of a sample remains in 99.7% of the cases. */
  private static final int MAX_SAMPLE_SIZE = 7;

  private static final int MAX_CANDIDATE_COUNT = 4 * MAX_SAMPLE_SIZE;

  private final NavigableMap<String, Integer> countsByHash = new TreeMap<>();

  static String hashRow(int tableOid, List<@Nullable String> fields) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putInt(tableOid);
    for (String field : fields) {
      if (field != null && !field.isBlank()) {
        hasher.putString(field.strip(), UTF_8).putByte((byte) 0);
      }
    }
    return hasher.hash().toString().substring(0, HASH_CHARS);
  }

  void addHash(String rowHash) {
    countsByHash.merge(rowHash, 1, Integer::sum);
    if (countsByHash.size() > MAX_CANDIDATE_COUNT) {
      countsByHash.pollLastEntry();
    }
  }

  /** Omits a row that occurs more than once, since unrelated directories are likely to have it. */
  List<String> listHashes() {
    return countsByHash.entrySet().stream()
        .filter(entry -> entry.getValue() == 1)
        .map(Map.Entry::getKey)
        .limit(MAX_SAMPLE_SIZE)
        .toList();
  }
}
