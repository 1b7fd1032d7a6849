package dev.cohash.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.cohash.cli.client.LocalPaths;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one load batch.
 *
 * @param name the batch id, or the name of the directory after any {@code --batch-id}
 * @param directory the real path of the directory; null for files that the command names
 */
record BatchFiles(String name, @Nullable Path directory, List<TableFile> files) {
  /** What a batch directory may hold besides data. Any other file is loaded, or is an error. */
  private static final Pattern AUXILIARY_NAME = Pattern.compile("(\\.|_(?!\\w+=)).*|.*\\.(sql|md)");

  /** The name of a partition column may start with an underscore. */
  private static final Pattern AUXILIARY_DIRECTORY_NAME = Pattern.compile("\\..*|_[^=]*");

  /**
   * Delta Lake, Hudi and Spark's streams list the current files of a table in these directories.
   */
  private static final List<String> TABLE_LOG_NAMES =
      List.of("_delta_log", ".hoodie", "_spark_metadata");

  /** Sorts part-9 before part-10. Legacy batch ids depend on this order of a directory's files. */
  private static final Comparator<Path> NUMERIC_ORDER = createNumericOrder("(\\d+)");

  /** Also sorts batch-01 before batch-2. */
  private static final Comparator<Path> DIRECTORY_ORDER =
      createNumericOrder("0*(\\d+)").thenComparing(NUMERIC_ORDER);

  record TableFile(String tableName, Path path, long byteCount) {}

  /** Returns the batches that the command's arguments name, in the order in which to load them. */
  static List<BatchFiles> resolveArguments(
      List<String> arguments, @Nullable String batchId, boolean isUpsert) throws IOException {
    List<TableFile> files = new ArrayList<>();
    List<BatchFiles> batches = new ArrayList<>();
    for (String argument : arguments) {
      Path path = Path.of(argument);
      int equalsIndex = argument.indexOf('=');
      String tableName = null;
      if (equalsIndex > 0 && !Files.exists(path)) {
        tableName = argument.substring(0, equalsIndex);
        checkArgument(equalsIndex + 1 < argument.length(), "%s names no path", argument);
        path = Path.of(argument.substring(equalsIndex + 1));
      }
      if (!Files.exists(path)) {
        path = LocalPaths.parsePath(argument.substring(tableName == null ? 0 : equalsIndex + 1));
      }
      if (Files.isDirectory(path)) {
        checkEnclosingTable(path.toRealPath());
        addDirectory(batches, tableName, path, batchId == null ? "" : batchId + "/");
      } else {
        files.add(createFile(tableName, path));
      }
    }
    checkArgument(files.isEmpty() || batches.isEmpty(), "name files or directories, not both");
    if (!files.isEmpty()) {
      String name = Objects.requireNonNullElse(batchId, "load-" + UUID.randomUUID());
      return List.of(new BatchFiles(name, null, files));
    }
    checkArgument(!batches.isEmpty(), "%s holds no data files", String.join(", ", arguments));
    return omitRepeatedFiles(batches, isUpsert);
  }

  BatchFiles selectFiles(Predicate<TableFile> filter) {
    return new BatchFiles(name, directory, files.stream().filter(filter).toList());
  }

  boolean isDirectory() {
    return directory != null;
  }

  long getByteCount() {
    return files.stream().mapToLong(TableFile::byteCount).sum();
  }

  private static void addDirectory(
      List<BatchFiles> batches, @Nullable String tableName, Path directory, String prefix)
      throws IOException {
    checkNoTableLog(directory);
    List<Path> entries;
    try (Stream<Path> listing = Files.list(directory)) {
      entries = listing.filter(path -> !isAuxiliary(path)).sorted(NUMERIC_ORDER).toList();
    }
    List<TableFile> files = new ArrayList<>();
    for (Path entry : entries) {
      if (!Files.isDirectory(entry)) {
        files.add(createFile(tableName, entry));
      }
    }
    List<BatchFiles> nestedBatches = new ArrayList<>();
    for (Path entry :
        entries.stream().filter(Files::isDirectory).sorted(DIRECTORY_ORDER).toList()) {
      addDirectory(nestedBatches, tableName, entry, prefix);
    }
    List<TableFile> ownFiles = omitRedundantLinks(files, nestedBatches);
    if (!ownFiles.isEmpty()) {
      Path realPath = directory.toRealPath();
      // Unlike a path's string, its URI does not depend on the locale.
      String name = new File(realPath.toUri().getPath()).getName();
      batches.add(new BatchFiles(prefix + name, realPath, ownFiles));
    }
    batches.addAll(nestedBatches);
  }

  /**
   * Omits each symbolic link whose target another of {@code files}, or one of {@code
   * nestedBatches}, loads into the same table.
   */
  private static List<TableFile> omitRedundantLinks(
      List<TableFile> files, List<BatchFiles> nestedBatches) throws IOException {
    Map<Map.Entry<String, Path>, TableFile> filesByTarget = new HashMap<>();
    List<TableFile> candidates = new ArrayList<>();
    if (files.stream().map(TableFile::path).anyMatch(Files::isSymbolicLink)) {
      nestedBatches.forEach(batch -> candidates.addAll(batch.files()));
    }
    candidates.addAll(files);
    for (TableFile file : candidates) {
      filesByTarget.merge(
          Map.entry(file.tableName(), file.path().toRealPath()),
          file,
          (first, second) -> Files.isSymbolicLink(second.path()) ? first : second);
    }
    return files.stream().filter(Set.copyOf(filesByTarget.values())::contains).toList();
  }

  /**
   * Omits each path that leads to the same file as another, for the same table, and supplies no
   * partition value that the other lacks. An upsert may repeat a file in a later directory.
   */
  private static List<BatchFiles> omitRepeatedFiles(List<BatchFiles> batches, boolean isUpsert)
      throws IOException {
    record Candidate(int batchIndex, TableFile file, Set<String> partitions, boolean isLink) {}
    ListMultimap<List<Object>, Candidate> candidatesByTarget = ArrayListMultimap.create();
    for (int index = 0; index < batches.size(); index++) {
      BatchFiles batch = batches.get(index);
      Set<String> partitions = PathColumns.listPartitionNames(batch.files().getFirst().path());
      for (TableFile file : batch.files()) {
        Path target = file.path().toRealPath();
        candidatesByTarget.put(
            List.of(file.tableName(), target, isUpsert ? String.valueOf(batch.directory()) : ""),
            new Candidate(
                index,
                file,
                partitions,
                Files.isSymbolicLink(file.path())
                    || Files.isSymbolicLink(file.path().resolveSibling(""))));
      }
    }
    SetMultimap<Integer, TableFile> keptFiles = HashMultimap.create();
    for (List<Candidate> candidates : Multimaps.asMap(candidatesByTarget).values()) {
      candidates.sort(
          Comparator.comparing(Candidate::isLink)
              .thenComparingInt(candidate -> -candidate.partitions().size()));
      List<Set<String>> keptPartitions = new ArrayList<>();
      for (Candidate candidate : candidates) {
        if (keptPartitions.stream().noneMatch(kept -> kept.containsAll(candidate.partitions()))) {
          keptPartitions.add(candidate.partitions());
          keptFiles.put(candidate.batchIndex(), candidate.file());
        }
      }
    }
    return IntStream.range(0, batches.size())
        .filter(keptFiles::containsKey)
        .mapToObj(index -> batches.get(index).selectFiles(keptFiles.get(index)::contains))
        .toList();
  }

  /** Compares numbers by the length, and then the text, of the group in {@code numberRegex}. */
  private static Comparator<Path> createNumericOrder(String numberRegex) {
    Pattern number = Pattern.compile(numberRegex);
    return Comparator.comparing(
        path ->
            number
                .matcher(path.toString())
                .replaceAll(
                    digits -> "%03d%s".formatted(digits.group(1).length(), digits.group(1))));
  }

  private static boolean isAuxiliary(Path path) {
    return (Files.isDirectory(path) ? AUXILIARY_DIRECTORY_NAME : AUXILIARY_NAME)
        .matcher(path.getFileName().toString())
        .matches();
  }

  /** Checks the directories above a partition, and above the data directory of Iceberg. */
  private static void checkEnclosingTable(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && directory.getFileName().toString().matches("data|.+=.*")) {
      checkNoTableLog(parent);
      checkEnclosingTable(parent);
    }
  }

  private static void checkNoTableLog(Path directory) throws IOException {
    List<Path> logs = new ArrayList<>(TABLE_LOG_NAMES.stream().map(directory::resolve).toList());
    Path icebergDirectory = directory.resolve("metadata");
    if (Files.isDirectory(icebergDirectory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(icebergDirectory, "*.metadata.json*")) {
        files.forEach(logs::add);
      }
    }
    for (Path log : logs) {
      checkArgument(
          !Files.exists(log),
          "%s has the log %s, so its files may hold deleted or uncommitted rows; export the table as plain Parquet files",
          directory,
          directory.relativize(log));
    }
  }

  private static TableFile createFile(@Nullable String tableName, Path path) throws IOException {
    checkArgument(Files.exists(path), "%s does not exist", path);
    checkArgument(Files.isRegularFile(path), "%s is not a regular file, which a retry needs", path);
    String fileStem = path.getFileName().toString().split("\\.", 2)[0];
    return new TableFile(Objects.requireNonNullElse(tableName, fileStem), path, Files.size(path));
  }
}
