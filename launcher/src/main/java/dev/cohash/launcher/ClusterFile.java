package dev.cohash.launcher;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The content of {@code cluster.json}. */
record ClusterFile(ClusterSpec spec, List<ProcessEntry> processes) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  static Path getPath(Path directory) {
    return directory.resolve("cluster.json");
  }

  static ClusterFile readFile(Path directory) throws IOException {
    if (!Files.exists(getPath(directory))) {
      throw new IOException(
          "%s holds no cluster; create one with: cohash cluster start --directory %s"
              .formatted(directory, directory));
    }
    return MAPPER
        .readValue(Files.readString(getPath(directory)), ClusterFile.class)
        .relocateTo(directory.toRealPath());
  }

  /**
   * The paths, pids and ports in a copy of the file are those of the original cluster, so they are
   * dropped. A moved cluster keeps its URLs, and its processes for as long as one is running.
   */
  private ClusterFile relocateTo(Path directory) throws IOException {
    Path originalFile = getPath(Path.of(processes.getFirst().dataDirectory()).resolveSibling(""));
    boolean isMoved = !Files.exists(originalFile);
    if (isMoved
        ? processes.stream().anyMatch(process -> process.findProcess().isPresent())
        : Files.isSameFile(originalFile.resolveSibling("."), directory)) {
      return this;
    }
    return new ClusterFile(
        spec, processes.stream().map(process -> process.relocateTo(directory, isMoved)).toList());
  }

  /** Fails unless {@code cluster start} has chosen the ports for {@code directory}. */
  void checkPortsAssigned(Path directory) throws IOException {
    if (processes.getFirst().rpcPort() == null) {
      throw new IOException(
          "%s was copied or moved; start it with: cohash cluster start --directory %s"
              .formatted(directory, directory));
    }
  }

  void writeFile(Path directory) throws IOException {
    writePrivateFile(getPath(directory), MAPPER.writeValueAsString(this) + "\n");
  }

  /** Atomically replaces {@code path} by a file that only its owner can read. */
  static void writePrivateFile(Path path, String content) throws IOException {
    Path temporaryFile =
        Files.writeString(Files.createTempFile(path.getParent(), ".", ".tmp"), content);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
  }
}
