package dev.cohash.cli.load;

import dev.cohash.coordinator.history.LegacyBatchId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What the file system knows of a file or directory. Each value is 0 or false if it is unknown.
 *
 * @param identity a hash that a move within the file system retains. The creation time in it
 *     distinguishes a reused inode number. The device number can change with each mount.
 * @param version the modification time in nanoseconds
 * @param isCopy whether that time has a fraction of a second and precedes the creation, as after a
 *     move to another file system. It then identifies the original.
 */
record PathAttributes(long identity, long version, boolean isCopy) {
  static PathAttributes readAttributes(Path path) {
    try {
      Map<String, Object> values =
          Files.readAttributes(path, "unix:ino,creationTime,lastModifiedTime");
      if (values.get("creationTime") instanceof FileTime created
          && values.get("lastModifiedTime") instanceof FileTime modified) {
        return new PathAttributes(
            Long.parseLong(LegacyBatchId.hashText(values.get("ino") + " " + created), 16),
            modified.to(TimeUnit.NANOSECONDS),
            modified.to(TimeUnit.NANOSECONDS) % TimeUnit.SECONDS.toNanos(1) != 0
                && modified.compareTo(created) < 0);
      }
    } catch (IOException | UnsupportedOperationException _) {
      // The contents of the files still identify them.
    }
    return new PathAttributes(0, 0, false);
  }
}
