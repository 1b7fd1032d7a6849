package dev.cohash.metadata.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart the states that coordinators made of the same log. Release 0.4.0 decided the entries
 * after each coordinator's own snapshot again, with another outcome. A fingerprint is stored, so it
 * covers only what every release derives alike, and its definition must not change.
 */
public final class StateFingerprint {
  private StateFingerprint() {}

  /** A coordinator has null until it has applied a {@link Command.RecordFingerprint}. */
  public static boolean areDifferent(@Nullable Long first, @Nullable Long second) {
    return first != null && second != null && !first.equals(second);
  }

  static long computeFingerprint(MetadataState state) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    hasher.putLong(state.catalogVersion()).putLong(state.getLoadVersion());
    hasher.putLong(state.manifest().replicated().contentId());
    state.manifest().partitions().forEach(entry -> hasher.putLong(entry.contentId()));
    state.catalog().tables().stream()
        .sorted(Comparator.comparingInt(Table::id))
        .forEach(
            table ->
                hasher
                    .putInt(table.id())
                    .putLong(hashName(table.name()))
                    .putInt(table.columns().size()));
    state.catalog().views().stream()
        .map(View::name)
        .mapToLong(StateFingerprint::hashName)
        .sorted()
        .forEach(hasher::putLong);
    return hasher.hash().asLong();
  }

  private static long hashName(RelationName name) {
    return Hashing.farmHashFingerprint64()
        .hashString(name.schemaName() + '\0' + name.localName(), UTF_8)
        .asLong();
  }
}
