package dev.cohash.cli.load;

import dev.cohash.cli.load.BatchFiles.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Distinguishes a renamed directory from a sibling that has equal files, as another day may. */
final class OriginalDirectory {
  private OriginalDirectory() {}

  /**
   * Returns whether the directory {@code name} that was loaded as {@code id} is still beside {@code
   * directory}, and has a file with the bytes of {@code file}.
   */
  static boolean isSibling(Path directory, String name, DirectoryBatchId id, TableFile file) {
    try {
      Path sibling = directory.resolveSibling(name.substring(name.lastIndexOf('/') + 1));
      if (!DirectoryBatchId.hashText(sibling.toUri().getRawPath()).equals(id.location())) {
        return false;
      }
      List<Path> paths;
      try (Stream<Path> listing = Files.list(sibling)) {
        paths = listing.filter(Files::isRegularFile).toList();
      }
      for (Path path : paths) {
        if (Files.size(path) == file.byteCount() && Files.mismatch(path, file.path()) < 0) {
          return true;
        }
      }
      return false;
    } catch (IOException | InvalidPathException _) {
      return false;
    }
  }
}
