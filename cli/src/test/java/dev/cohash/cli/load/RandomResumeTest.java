package dev.cohash.cli.load;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.cli.load.LoadJob.DuplicateAction;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes a tree of files at random between commands. Every row is unique, so the reference is a
 * set: no row is stored twice, and a command that succeeds has stored every row of its path.
 */
class RandomResumeTest {
  private static final int STEP_COUNT = 40;

  @TempDir Path root;
  private final SimulatedLoader loader = new SimulatedLoader();
  private final List<String> steps = new ArrayList<>();
  private int nextNumber;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("cohash.seedCount", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void storesEachRowOnce(int seed) throws IOException {
    Random random = new Random(seed);
    boolean editsFiles = seed % 2 == 1;
    addFile(root.resolve("p0/d"));
    for (int step = 0; step < STEP_COUNT; step++) {
      List<Path> files = listFiles(root);
      Path file = files.get(random.nextInt(files.size()));
      Path newDirectory = root.resolve("p%d/d%d".formatted(random.nextInt(2), nextNumber++));
      Path directory = files.get(random.nextInt(files.size())).getParent();
      int operation = random.nextInt(editsFiles ? 10 : 8);
      steps.add(
          "%d %s %s %s"
              .formatted(
                  operation,
                  root.relativize(file),
                  root.relativize(directory),
                  root.relativize(newDirectory)));
      switch (operation) {
        case 0 -> addFile(newDirectory);
        case 1 -> addFile(directory);
        case 2 -> {
          Files.createDirectories(newDirectory.getParent());
          Files.move(directory, newDirectory);
        }
        case 3 -> {
          // As between file systems, the file gets another inode.
          Files.copy(file, Files.createDirectories(newDirectory).resolve(file.getFileName()));
          Files.delete(file);
        }
        case 4 -> Files.move(file, directory.resolve("f%d.csv".formatted(nextNumber++)));
        case 5 -> runCommand(root, null);
        case 6 -> runCommand(directory, random.nextBoolean() ? null : DuplicateAction.SKIP);
        case 7 -> {
          Path link = Files.createDirectories(newDirectory).resolve("link.csv");
          Files.createSymbolicLink(link, file);
          runCommand(root, DuplicateAction.SKIP);
          Files.delete(link);
        }
        case 8 -> Files.writeString(file, "%d\n".formatted(nextNumber++), APPEND);
        default -> runCommand(root, DuplicateAction.SKIP);
      }
    }
  }

  private void runCommand(Path path, @Nullable DuplicateAction action) throws IOException {
    try {
      steps.add(action + " loaded " + loader.loadDirectories(path, action, false));
      for (Path file : listFiles(path)) {
        assertThat(loader.listRows())
            .as("%s", steps)
            .containsAll(Files.readAllLines(file).stream().skip(1).toList());
      }
    } catch (SqlException e) {
      steps.add(action + " stopped");
      assertThat(e.getSqlState()).isEqualTo(SqlState.UNIQUE_VIOLATION);
    }
    assertThat(loader.listRows()).as("%s", steps).doesNotHaveDuplicates();
  }

  private void addFile(Path directory) throws IOException {
    int number = nextNumber++;
    Files.writeString(
        Files.createDirectories(directory).resolve("f%d.csv".formatted(number)),
        "note\n%1$d-a\n%1$d-b\n%1$d-c\n".formatted(number));
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS))
          .sorted()
          .toList();
    }
  }
}
