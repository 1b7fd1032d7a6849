package dev.cohash.load.key;

import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import java.security.SecureRandom;

/** Two independent hashes of each row of a batch of keys. For one integer column they are exact. */
public record KeyFingerprints(long[] first, long[] second) {
  private static final long FIRST_SEED = new SecureRandom().nextLong();
  private static final long SECOND_SEED = new SecureRandom().nextLong();

  public static KeyFingerprints hashKeys(Batch keys) {
    return new KeyFingerprints(
        RowHash.hashRows(keys, FIRST_SEED), RowHash.hashRows(keys, SECOND_SEED));
  }
}
