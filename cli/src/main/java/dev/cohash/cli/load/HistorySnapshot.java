package dev.cohash.cli.load;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.primitives.ImmutableIntArray;
import dev.cohash.coordinator.history.LegacyBatchId;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.LoadedFile;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code cohash.loaded_files} for the tables of a command.
 *
 * @param loads in the order of their commits, like {@code legacyLoads}
 */
record HistorySnapshot(List<PastLoad> loads, List<LegacyLoad> legacyLoads) {
  static final HistorySnapshot EMPTY = new HistorySnapshot(List.of(), List.of());

  private static final int MAX_SETTING_CHARS = 10_000;

  /** {@code tableOids} are those of the id's tables that the command loads, and that retain it. */
  record LegacyLoad(long loadVersion, LegacyBatchId id, List<Integer> tableOids) {}

  /** {@code pathKeys} is the value of {@code cohash.history_paths}, as URIs spell it. */
  static HistorySnapshot readHistory(
      Connection connection, Set<Integer> tableOids, Set<String> pathKeys) throws SQLException {
    Map<List<Object>, PastLoad> loads = new HashMap<>();
    Map<Long, LegacyLoad> legacyLoads = new HashMap<>();
    try (Statement statement = connection.createStatement()) {
      statement.execute(TargetCatalog.BEGIN_WITH_DEADLINE);
      String oidList = tableOids.stream().map(String::valueOf).collect(joining(","));
      // The server computes the whole view before it applies a condition.
      statement.execute(
          "SET LOCAL cohash.history_tables = '%s'"
              .formatted(oidList.length() <= MAX_SETTING_CHARS ? oidList : ""));
      statement.execute(
          "SET LOCAL cohash.history_paths = "
              + statement.enquoteLiteral(String.join(" ", pathKeys)));
      ResultSet row =
          statement.executeQuery(
              "SELECT * FROM cohash.loaded_files WHERE table_oid IN (%s)".formatted(oidList));
      while (row.next()) {
        long loadVersion = row.getLong("load_version");
        int tableOid = row.getInt("table_oid");
        String legacyId = row.getString("legacy_batch_id");
        if (legacyId != null) {
          legacyLoads
              .computeIfAbsent(
                  loadVersion,
                  _ ->
                      new LegacyLoad(
                          loadVersion,
                          LegacyBatchId.parseId(legacyId).orElseThrow(),
                          new ArrayList<>()))
              .tableOids()
              .add(tableOid);
          continue;
        }
        List<Object> key =
            List.of(
                loadVersion,
                tableOid,
                readLocation(row),
                Objects.toString(row.getString("partition_hashes"), ""));
        PastLoad load = loads.get(key);
        if (load == null) {
          load = readLoad(row);
          loads.put(key, load);
        }
        load.files().add(readFile(row, load));
      }
      statement.execute("COMMIT");
    }
    return new HistorySnapshot(
        loads.values().stream()
            .sorted(
                Comparator.comparingLong(PastLoad::loadVersion)
                    .thenComparingInt(PastLoad::tableOid))
            .toList(),
        legacyLoads.values().stream()
            .sorted(Comparator.comparingLong(LegacyLoad::loadVersion))
            .toList());
  }

  /** Returns the version up to which the snapshot has every load that its role can read. */
  long getKnownVersion() {
    return loads.isEmpty() ? 0 : loads.getLast().loadVersion();
  }

  boolean isEmpty() {
    return loads.isEmpty() && legacyLoads.isEmpty();
  }

  private static PastLoad readLoad(ResultSet row) throws SQLException {
    return new PastLoad(
        row.getLong("load_version"),
        row.getInt("table_oid"),
        row.getLong("job_id"),
        row.getString("label"),
        readLocation(row),
        row.getLong("location_identity"),
        row.getLong("location_version"),
        splitWords(row.getString("partition_hashes")).map(Long::valueOf).toList(),
        FileSet.Scope.valueOf(row.getString("scope").toUpperCase(Locale.ROOT)),
        new ArrayList<>());
  }

  /** A load with a hidden path still has the identities that show its directory to have moved. */
  private static String readLocation(ResultSet row) throws SQLException {
    String location = row.getString("location");
    return location != null
        ? location
        : "a hidden path of load version " + row.getLong("load_version");
  }

  private static LoadedFile readFile(ResultSet row, PastLoad load) throws SQLException {
    String name = row.getString("file_name");
    long byteCount = row.getLong("byte_count");
    long version = row.getLong("file_version");
    String contentHash = row.getString("content_hash");
    return new LoadedFile(
        name,
        byteCount,
        row.getBoolean("has_rows"),
        version,
        row.getLong("file_identity"),
        contentHash == null
            ? recoverHash(load, name, byteCount, version)
            : HashCode.fromString(contentHash),
        ImmutableIntArray.copyOf(
            splitWords(row.getString("row_sample")).mapToInt(Integer::valueOf)),
        row.getBoolean("is_stored"));
  }

  /** Replaces a hash that the role may not read by that of the file, if it is unmodified. */
  private static HashCode recoverHash(PastLoad load, String name, long byteCount, long version) {
    Path path = load.findDirectory().map(directory -> directory.resolve(name)).orElse(null);
    return path != null
            && path.toFile().length() == byteCount
            && version != 0
            && PathAttributes.readAttributes(path).version() == version
        ? FileInspector.hashFile(new BatchFiles.TableFile("", path, byteCount))
        : PastLoad.createUnknownHash(load.loadVersion(), name);
  }

  private static Stream<String> splitWords(@Nullable String text) {
    return Splitter.on(' ').omitEmptyStrings().splitToStream(Objects.toString(text, ""));
  }
}
