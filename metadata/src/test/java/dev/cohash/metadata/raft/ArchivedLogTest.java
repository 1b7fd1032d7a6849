package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.cohash.common.codec.Cbor;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.MetadataStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays a log of random transactions of each release, which {@code
 * log-archives/write_log_archive.py} archived with that release's results. A failure means that a
 * changed rule of the state machine does not depend on the entry's format version.
 */
class ArchivedLogTest {
  @TempDir Path directory;

  /** The entries that follow {@code startIndex}, in another order, so that more are rejected. */
  record Fork(int startIndex, List<Integer> entryIndexes, List<CommandResult> results) {}

  /** {@code snapshot} is the file that the release wrote after the last entry. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Archive(
      List<byte[]> entries, List<CommandResult> results, byte[] snapshot, List<Fork> forks) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void reproducesEachResultAndTheFinalState(int formatVersion) throws IOException {
    Archive archive = readArchive(formatVersion);
    MetadataStore store = new MetadataStore();

    for (int index = 0; index < archive.entries().size(); index++) {
      assertResult(store, archive.entries().get(index), archive.results().get(index));
    }

    MetadataStore expected = new MetadataStore();
    expected.loadSnapshot(Files.write(directory.resolve("snapshot"), archive.snapshot()));
    // A migrated snapshot lists the privileges of views after those of tables.
    assertThat(store.getState())
        .usingRecursiveComparison()
        .ignoringCollectionOrderInFields("catalog.acls")
        // Snapshots of formats 1 and 2 lack this count, which a replay derives.
        .ignoringFieldsMatchingRegexes(
            formatVersion < 3 ? new String[] {".*\\.removedRowCount"} : new String[0])
        .isEqualTo(expected.getState());
    assertThat(store.listRecentBatches(Integer.MAX_VALUE))
        .isEqualTo(expected.listRecentBatches(Integer.MAX_VALUE));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void reproducesTheResultsOfReorderedEntries(int formatVersion) throws IOException {
    Archive archive = readArchive(formatVersion);
    assertThat(archive.forks().stream().flatMap(fork -> fork.results().stream()))
        .hasAtLeastOneElementOfType(CommandResult.Rejected.class);
    Path snapshotFile = directory.resolve("snapshot");
    MetadataStore store = new MetadataStore();
    int appliedCount = 0;

    for (Fork fork : archive.forks()) {
      for (; appliedCount < fork.startIndex(); appliedCount++) {
        assertResult(
            store, archive.entries().get(appliedCount), archive.results().get(appliedCount));
      }
      store.writeSnapshot(snapshotFile);
      MetadataStore forkStore = new MetadataStore();
      forkStore.loadSnapshot(snapshotFile);
      for (int index = 0; index < fork.entryIndexes().size(); index++) {
        assertResult(
            forkStore,
            archive.entries().get(fork.entryIndexes().get(index)),
            fork.results().get(index));
      }
    }
  }

  private static Archive readArchive(int formatVersion) throws IOException {
    String name = "log-archives/format-%d.cbor.gz".formatted(formatVersion);
    try (InputStream input = new GZIPInputStream(Resources.getResource(name).openStream())) {
      return Cbor.decodeValue(input.readAllBytes(), Archive.class);
    }
  }

  private static void assertResult(MetadataStore store, byte[] bytes, CommandResult expected) {
    LogEntry entry = LogEntry.decodeEntry(bytes);
    CommandResult result =
        store.applyCommand(entry.command(), null, entry.getLimits(), entry.formatVersion());
    assertThat(removeMessage(result))
        .as("%s gave %s instead of %s", entry.command(), result, expected)
        .isEqualTo(removeMessage(expected));
  }

  /** The wording of an error may change. */
  private static Object removeMessage(CommandResult result) {
    return result instanceof CommandResult.Rejected rejected ? rejected.error().sqlState() : result;
  }
}
