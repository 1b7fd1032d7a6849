package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.ImmutableIntArray;
import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.commit.LoadedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what the load history records of a file, when it is first needed. Thread-safe. */
final class FileInspector {
  private final Function<TableFile, PathValues> pathValueReader;
  private final Function<TableFile, List<Integer>> rowHasher;
  private final Map<TableFile, HashCode> contentHashes = new ConcurrentHashMap<>();
  private final Map<TableFile, PathValues> pathValues = new ConcurrentHashMap<>();
  private final Map<TableFile, LoadedFile> descriptions = new ConcurrentHashMap<>();

  /**
   * @param pathValueReader returns the column values that the path of a file supplies
   * @param rowHasher returns the hashes of the leading rows of a file
   */
  FileInspector(
      Function<TableFile, PathValues> pathValueReader,
      Function<TableFile, List<Integer>> rowHasher) {
    this.pathValueReader = pathValueReader;
    this.rowHasher = rowHasher;
  }

  HashCode getContentHash(TableFile file) {
    return readOnce(contentHashes, file, FileInspector::hashFile);
  }

  PathValues getPathValues(TableFile file) {
    return readOnce(pathValues, file, pathValueReader);
  }

  /** Reads the file again, since the hashes of all files would not fit the heap. */
  List<Integer> hashLeadingRows(TableFile file) {
    return rowHasher.apply(file);
  }

  boolean hasRows(TableFile file) {
    return describeFile(file).hasRows();
  }

  LoadedFile describeFile(TableFile file) {
    return readOnce(
        descriptions,
        file,
        _ -> {
          PathAttributes attributes = PathAttributes.readAttributes(file.path());
          List<Integer> rowHashes = rowHasher.apply(file);
          return new LoadedFile(
              file.path().getFileName().toString(),
              file.byteCount(),
              !rowHashes.isEmpty(),
              attributes.version(),
              attributes.identity(),
              getContentHash(file),
              ImmutableIntArray.copyOf(RowSample.selectSample(rowHashes)),
              true);
        });
  }

  /** Returns the partition hashes of a file set with {@code files}, which share one directory. */
  List<Long> hashPartitionValues(Collection<TableFile> files) {
    List<Long> hashes = new ArrayList<>();
    for (PathValues values : files.stream().map(this::getPathValues).distinct().toList()) {
      for (int index = 0; index < values.rawTexts().size(); index++) {
        hashes.add(
            hashValue(values.canonicalTexts().get(index)) << Integer.SIZE
                | hashValue(values.rawTexts().get(index)));
      }
    }
    return List.copyOf(hashes);
  }

  private static long hashValue(@Nullable String text) {
    return Integer.toUnsignedLong(
        Hashing.murmur3_32_fixed().hashString(text == null ? "" : "=" + text, UTF_8).asInt());
  }

  /** Unlike {@code computeIfAbsent}, blocks no other file while {@code reader} runs. */
  private static <T> T readOnce(
      Map<TableFile, T> cache, TableFile file, Function<TableFile, T> reader) {
    T value = cache.get(file);
    if (value == null) {
      value = reader.apply(file);
      cache.put(file, value);
    }
    return value;
  }

  static HashCode hashFile(TableFile file) {
    return shortenHash(putFile(Hashing.sha256().newHasher(), file));
  }

  static HashCode shortenHash(Hasher hasher) {
    return HashCode.fromBytes(
        Arrays.copyOf(hasher.hash().asBytes(), LoadedFile.CONTENT_HASH_BYTES));
  }

  static Hasher putFile(Hasher hasher, TableFile file) {
    hasher.putLong(file.byteCount());
    try {
      MoreFiles.asByteSource(file.path()).copyTo(Funnels.asOutputStream(hasher));
    } catch (IOException e) {
      throw BadRows.addFile(file, new SqlException(SqlState.IO_ERROR, "reading failed: " + e));
    }
    return hasher;
  }
}
