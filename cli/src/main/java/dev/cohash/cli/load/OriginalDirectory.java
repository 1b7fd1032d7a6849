package dev.cohash.cli.load;

import dev.cohash.cli.load.BatchFiles.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Distinguishes a renamed directory from a sibling that has equal files, as another day may. */
final class OriginalDirectory {
  private interface FileMatcher {
    boolean matchesFile(Path path) throws IOException;
  }

  private OriginalDirectory() {}

  /**
   * Returns a hash that {@code directory} retains when it is moved within its file system, or an
   * empty string if it has no inode. The creation time distinguishes a reused inode number. The
   * device number is omitted, since it can change with each mount.
   */
  static String hashInode(Path directory) {
    try {
      Map<String, Object> attributes = Files.readAttributes(directory, "unix:ino,creationTime");
      return DirectoryBatchId.hashText(
          attributes.get("ino") + " " + attributes.get("creationTime"));
    } catch (IOException | UnsupportedOperationException _) {
      return "";
    }
  }

  /**
   * Returns whether the directory {@code name} that was loaded as {@code id} is still beside {@code
   * directory}, and has a file with the bytes of {@code file}.
   */
  static boolean isSibling(Path directory, String name, DirectoryBatchId id, TableFile file) {
    return hasSiblingFile(
        directory,
        name,
        id,
        path -> Files.size(path) == file.byteCount() && Files.mismatch(path, file.path()) < 0);
  }

  /** Likewise, for the largest file that it was loaded with. */
  static boolean isSibling(Path directory, String name, DirectoryBatchId id) {
    return hasSiblingFile(
        directory,
        name,
        id,
        path ->
            ResumePlanner.hashFile(new TableFile("", path, Files.size(path)))
                .startsWith(id.anchor()));
  }

  private static boolean hasSiblingFile(
      Path directory, String name, DirectoryBatchId id, FileMatcher matcher) {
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
        if (matcher.matchesFile(path)) {
          return true;
        }
      }
      return false;
    } catch (IOException | InvalidPathException _) {
      return false;
    }
  }
}
