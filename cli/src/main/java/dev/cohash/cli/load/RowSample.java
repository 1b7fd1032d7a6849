package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.cohash.metadata.commit.LoadedFile;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows with the smallest hashes among the leading rows of files. Files retain most of them when
 * they are extended, corrected, compressed or renamed: after 10% of the rows have changed, the
 * majority of a full sample remains in 99.7% of the cases.
 */
final class RowSample {
  /** Bounds the rows of each file that are parsed twice. */
  static final int LEADING_ROW_COUNT = 1024;

  private RowSample() {}

  static int hashRow(int tableOid, List<@Nullable String> fields) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putInt(tableOid);
    for (String field : fields) {
      if (field != null && !field.isBlank()) {
        hasher.putString(field.strip(), UTF_8).putByte((byte) 0);
      }
    }
    return Ints.fromByteArray(hasher.hash().asBytes());
  }

  /** Omits a row that occurs more than once, since unrelated files are likely to have it. */
  static List<Integer> selectSample(Collection<Integer> rowHashes) {
    Multiset<Integer> counts = HashMultiset.create(rowHashes);
    return rowHashes.stream()
        .filter(hash -> counts.count(hash) == 1)
        .sorted(Integer::compareUnsigned)
        .limit(LoadedFile.MAX_SAMPLE_SIZE)
        .toList();
  }
}
