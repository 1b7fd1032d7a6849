package dev.cohash.storage;

import static dev.cohash.storage.RetailRows.CUSTOMERS;
import static dev.cohash.storage.RetailRows.LINES;
import static dev.cohash.storage.RetailRows.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.compaction.CompactionSchedule.ReplicaRank;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes partitions that are large enough for the cost of a change to depend on their layout. */
class CorrectionTest {
  private static final int RUN_ORDER_COUNT = 10_000;
  private static final int RUN_COUNT = 4;

  @TempDir Path directory;

  private final TestDisk disk = new TestDisk();
  private final TestLoader loader = new TestLoader();
  private final RetailModel model = new RetailModel(1, RUN_COUNT * RUN_ORDER_COUNT);
  private BucketPolicy policy = new BucketPolicy(1, RUN_ORDER_COUNT);

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 4));
  }

  @Test
  void aCorrectionWritesOnlyItsOwnRows() {
    Random random = new Random(1);
    try (ReplicaStore store = loadRuns()) {
      loadDelta(store, model.deleteRows(ORDERS, _ -> random.nextInt(50) == 0));
      int maxSetCount = 0;
      for (int batchIndex = 0; batchIndex < 150; batchIndex++) {
        Delta delta = model.deleteRows(ORDERS, _ -> random.nextInt(10_000) == 0);
        // A bitmap of the lines alone has 20 kB.
        assertThat(measureWrittenBytes(store, delta)).isLessThan(10_000);
        store.compactReplicas();
        maxSetCount = Math.max(maxSetCount, getSnapshot(store).getDeletionLog(LINES).sets().size());
      }
      assertThat(maxSetCount).isEqualTo(2);
      RetailModel.assertDigest(getSnapshot(store), model.computeDigest());
    }
  }

  @Test
  void anUpdateOfCustomersKeepsTheirOrders() {
    try (ReplicaStore store = loadRuns()) {
      List<Extent> runs = getSnapshot(store).getVersion().runs();
      long statisticsByteCount = getSnapshot(store).getVersion().statistics().length();
      Predicate<List<Object>> isSelected = row -> row.getFirst().hashCode() % 10 == 0;
      assertThat(measureWrittenBytes(store, model.updateRows(CUSTOMERS, _ -> true, _ -> {})))
          .isEqualTo(statisticsByteCount);
      for (String segment : List.of("lapsed", "returned")) {
        Delta delta = model.updateRows(CUSTOMERS, isSelected, row -> row.set(1, segment));
        assertThat(measureWrittenBytes(store, delta) - statisticsByteCount)
            .isLessThan(20 * delta.statistics().getTable(CUSTOMERS).rowCount());
      }
      assertThat(getSnapshot(store).getVersion().runs()).isEqualTo(runs);
      assertThat(getSnapshot(store).getVersion().deletions()).isEmpty();
      assertThat(getSnapshot(store).getVersion().getPatches(runs.getFirst())).hasSize(1);
      RetailModel.assertDigest(getSnapshot(store), model.computeDigest());
    }
  }

  @Test
  void anUpdateOfOneCustomerWithManyOrdersKeepsThem() {
    DeltaEncoder encoder = new DeltaEncoder(RetailRows.CATALOG);
    List<List<Object>> customers =
        LongStream.range(0, 20_000)
            .mapToObj(key -> List.<Object>of(key, "retail", "north"))
            .toList();
    List<List<Object>> orders =
        LongStream.range(0, 20_000)
            .mapToObj(key -> List.<Object>of(key, 7L, LocalDate.EPOCH, "online", key))
            .toList();
    List<List<Object>> update = List.of(List.of(7L, "wholesale", "north"));
    try (ReplicaStore store = new ReplicaStore(directory, disk, policy)) {
      loadDelta(
          store,
          encoder.encodeDelta(
              Map.of(
                  CUSTOMERS,
                  createBatch(CUSTOMERS, customers),
                  ORDERS,
                  createBatch(ORDERS, orders))));

      loadDelta(
          store,
          encoder.encodeDelta(
              Map.of(CUSTOMERS, createBatch(CUSTOMERS, update)), Set.of(CUSTOMERS), Map.of()));

      assertThat(getSnapshot(store).getVersion().patches()).hasSize(1);
      assertThat(getSnapshot(store).getTable(ORDERS).hasDeletedRows()).isFalse();
    }
  }

  @Test
  void deletingTheOldestMonthFreesItsSpaceAndKeepsTheLaterRuns() throws IOException {
    try (ReplicaStore store =
        new ReplicaStore(directory, disk, new BucketPolicy(Long.MAX_VALUE, RUN_ORDER_COUNT))) {
      loadDelta(store, model.insertOrders(2 * RUN_ORDER_COUNT));
      loadDelta(store, model.insertOrders(2 * RUN_ORDER_COUNT));
      // A copy has all its runs in one file.
      RandomHistoryTest.copyPartition(store, store, 1 << 20);
      store.compactReplicas();
      long byteCount = readDataFiles().length();
      long lastRunLength = getSnapshot(store).getVersion().runs().getLast().length();

      loadDelta(store, deleteDays(0, 31));
      store.compactReplicas();

      assertThat(byteCount - readDataFiles().length())
          .isGreaterThan(byteCount * 31 / RetailRows.DAY_COUNT * 3 / 4);
      assertThat(getSnapshot(store).getVersion().runs().getLast().length())
          .isEqualTo(lastRunLength);
      assertThat(getSnapshot(store).getTable(LINES).hasDeletedRows()).isFalse();
      assertThat(getSnapshot(store).getTable(ORDERS).getSegment(0).readTombstoneCount())
          .isPositive();
      RetailModel.assertDigest(getSnapshot(store), model.computeDigest());
    }
  }

  @Test
  void aPowerLossAtAnySyncOfAPatchOrShrinkLosesNothing() {
    VolatileDisk volatileDisk = new VolatileDisk();
    Path root = directory.resolve("store");
    RetailModel small = new RetailModel(1, 1500);
    List<TestLoader.Commit> commits = new ArrayList<>();
    AtomicReference<List<Long>> committedDigest = new AtomicReference<>();
    policy = new BucketPolicy(1, 500);
    try (ReplicaStore store = new ReplicaStore(root, volatileDisk, policy)) {
      IntStream.range(0, 3).forEach(_ -> loadDelta(store, small.insertOrders(500)));
      committedDigest.set(small.computeDigest());
      volatileDisk.setSyncListener(
          () -> {
            Path image = directory.resolve(UUID.randomUUID().toString());
            long contentId = loader.getContentId(0);
            volatileDisk.writeImage(root, image, true);
            try (ReplicaStore recovered = new ReplicaStore(image, disk, policy)) {
              commits.forEach(
                  commit ->
                      assertThat(commit.applyTo(recovered)).containsEntry(0, ApplyOutcome.APPLIED));
              RetailModel.assertDigest(
                  recovered.findSnapshot(0, contentId).orElseThrow(), committedDigest.get());
            }
          });
      List<Supplier<Delta>> changes =
          List.of(
              () -> small.updateRows(ORDERS, _ -> true, row -> row.set(3, "phone")),
              () -> small.deleteRows(ORDERS, row -> ((LocalDate) row.get(2)).toEpochDay() < 100));
      for (Supplier<Delta> change : changes) {
        commits.add(loader.stageBatch(store, Map.of(0, List.of(change.get()))));
        committedDigest.set(small.computeDigest());
        commits.getLast().applyTo(store);
        store.dropStagedBatch(commits.getLast().stagingId());
        store.compactReplicas();
      }
      assertThat(getSnapshot(store).getVersion().patches()).hasSize(2);
      assertThat(getSnapshot(store).getTable(ORDERS).getSegment(0).readTombstoneCount())
          .isPositive();
    }
  }

  @Test
  void replicasReclaimLargeRunsInTurns() {
    RetailRows rows = new RetailRows(1, 220_000);
    Map<Integer, Batch> batches = rows.generateOrders(220_000);
    Batch keys =
        batches
            .get(ORDERS)
            .selectColumns(List.of(0))
            .selectRows(IntStream.range(0, 20_000).toArray());
    DeltaEncoder encoder = new DeltaEncoder(RetailRows.CATALOG);
    try (ReplicaStore store =
        new ReplicaStore(directory, disk, policy, InstantSource.fixed(Instant.EPOCH), 0)) {
      loadDelta(store, encoder.encodeDelta(batches));
      loadDelta(store, encoder.encodeDelta(Map.of(), Set.of(), Map.of(ORDERS, keys)));
      for (int rank : List.of(1, 0)) {
        store.setReplicaRanks(Map.of(0, new ReplicaRank(rank, 2)));
        store.compactReplicas();
        assertThat(getSnapshot(store).getTable(LINES).hasDeletedRows()).isEqualTo(rank == 1);
      }
    }
  }

  @Test
  void aPurgeErasesTheValuesThatAPatchReplaced() throws IOException {
    try (ReplicaStore store = loadRuns()) {
      loadDelta(store, model.updateRows(CUSTOMERS, _ -> true, row -> row.set(2, "secret")));
      loadDelta(store, model.updateRows(CUSTOMERS, _ -> true, row -> row.set(2, "erased")));
      assertThat(readDataFiles()).contains("region 1");
      store.purgeReplicas(Long.MAX_VALUE, Map.of());
      assertThat(readDataFiles()).contains("erased").doesNotContain("region 1", "secret");
    }
  }

  /** The run of the second partition keeps the file of the concurrent batch in use. */
  @Test
  void aPurgeErasesTheDeletedValuesThatAConcurrentPatchCopied() throws IOException {
    try (ReplicaStore store = loadRuns()) {
      Random random = new Random(1);
      loadDelta(
          store, model.updateRows(ORDERS, _ -> random.nextBoolean(), row -> row.set(3, "secret")));
      loadDelta(store, model.deleteRows(ORDERS, row -> "secret".equals(row.get(3))));
      Delta update = model.updateRows(ORDERS, _ -> true, row -> row.set(3, "updated"));
      Delta insert = new RetailModel(2, 100).insertOrders(100);
      disk.setSyncListener(
          _ -> {
            disk.setSyncListener(_ -> {});
            loader.loadBatch(store, Map.of(0, List.of(update), 1, List.of(insert)));
          });
      store.purgeReplicas(Long.MAX_VALUE, Map.of());
      assertThat(readDataFiles().contains("secret")).isFalse();
      RetailModel.assertDigest(getSnapshot(store), model.computeDigest());
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void matchesModel(long seed) {
    Random random = new Random(seed * 7919);
    policy = new BucketPolicy(seed % 4 == 3 ? Long.MAX_VALUE : 1, RUN_ORDER_COUNT);
    ReplicaStore store = loadRuns();
    for (int step = 0; step < 20; step++) {
      long previousContentId = loader.getContentId(0);
      List<Long> previousDigest = model.computeDigest();
      loadDelta(store, changeRows(random));
      ReplicaStore current = store;
      switch (random.nextInt(10)) {
        case 0 -> {
          store.close();
          store = new ReplicaStore(directory, disk, policy);
        }
        case 1 -> RandomHistoryTest.copyPartition(store, store, 1 << 16);
        case 2 -> store.purgeReplicas(0, Map.of());
        case 3, 4, 5 -> {
          disk.setSyncListener(
              _ -> {
                disk.setSyncListener(_ -> {});
                loadDelta(current, changeRows(random));
                loadDelta(current, changeRows(random));
              });
          store.compactReplicas();
          disk.setSyncListener(_ -> {});
        }
        case 6 -> {
          store.compactReplicas();
          RetailModel.assertDigest(
              store.findSnapshot(0, previousContentId).orElseThrow(), previousDigest);
        }
        default -> {}
      }
      RetailModel.assertDigest(getSnapshot(store), model.computeDigest());
    }
    store.close();
  }

  private Delta changeRows(Random random) {
    int stride = 10 << random.nextInt(10);
    Predicate<List<Object>> sample = _ -> random.nextInt(stride) == 0;
    int firstDay = random.nextInt(RetailRows.DAY_COUNT);
    return switch (random.nextInt(8)) {
      case 0 -> model.insertOrders(1 + random.nextInt(3000));
      case 1 -> model.deleteRows(ORDERS, sample);
      case 2 -> model.deleteRows(LINES, sample);
      case 3 -> deleteDays(firstDay, firstDay + 100);
      case 4 -> model.updateRows(CUSTOMERS, sample, row -> row.set(1, "segment " + firstDay));
      case 5 -> model.updateRows(ORDERS, sample, row -> row.set(3, "channel " + firstDay));
      case 6 -> model.updateRows(ORDERS, sample, row -> row.set(2, LocalDate.ofEpochDay(firstDay)));
      default -> model.updateRows(LINES, sample, row -> row.set(6, firstDay / 4.0));
    };
  }

  private Delta deleteDays(int start, int end) {
    return model.deleteRows(
        ORDERS,
        row ->
            row.get(2) instanceof LocalDate date
                && date.toEpochDay() >= start
                && date.toEpochDay() < end);
  }

  private ReplicaStore loadRuns() {
    ReplicaStore store = new ReplicaStore(directory, disk, policy);
    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      loadDelta(store, model.insertOrders(RUN_ORDER_COUNT));
    }
    return store;
  }

  /** Returns the size of the extents that {@code delta} adds. */
  private long measureWrittenBytes(ReplicaStore store, Delta delta) {
    List<Extent> oldExtents = getSnapshot(store).getVersion().listExtents();
    loadDelta(store, delta);
    List<Extent> extents = getSnapshot(store).getVersion().listExtents();
    extents.removeAll(oldExtents);
    return extents.stream().mapToLong(Extent::length).sum();
  }

  private void loadDelta(ReplicaStore store, Delta delta) {
    loader.loadBatch(store, Map.of(0, List.of(delta)));
  }

  private PartitionSnapshot getSnapshot(ReplicaStore store) {
    return loader.getSnapshot(store, 0);
  }

  private String readDataFiles() throws IOException {
    StringBuilder content = new StringBuilder();
    for (Path file : MoreFiles.listFiles(directory.resolve("data"))) {
      content.append(Files.readString(file, StandardCharsets.ISO_8859_1));
    }
    return content.toString();
  }

  private static Batch createBatch(int tableId, List<List<Object>> rows) {
    return Batch.fromRows(RetailRows.CATALOG.getTable(tableId).getColumnTypes(), rows);
  }
}
