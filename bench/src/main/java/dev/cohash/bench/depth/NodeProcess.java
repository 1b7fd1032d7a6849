package dev.cohash.bench.depth;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Observes and restricts the resources of a local node. All but its files need Linux. */
record NodeProcess(ProcessEntry entry) {
  // These system call numbers are the same on all architectures.
  private static final long SYS_PIDFD_OPEN = 434;
  private static final long SYS_PROCESS_MADVISE = 440;
  private static final long MADV_PAGEOUT = 21;

  List<Path> listFiles() {
    return Streams.stream(
            MoreFiles.fileTraverser().depthFirstPreOrder(Path.of(entry.dataDirectory())))
        .filter(Files::isRegularFile)
        .toList();
  }

  /** Returns the resident memory that no file backs: the heap and the JVM's own. */
  long readAnonymousBytes() throws IOException {
    return 1024 * Long.parseLong(readField("status", "RssAnon").replace(" kB", ""));
  }

  long readDiskBytes() throws IOException {
    return Long.parseLong(readField("io", "read_bytes"));
  }

  /** Returns the ids of the cores on which the node may run. */
  List<Integer> listCores() throws IOException {
    BigInteger mask = new BigInteger(readField("status", "Cpus_allowed").replace(",", ""), 16);
    return IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
  }

  void restrictCores(List<Integer> cores) throws IOException {
    String coreList = cores.stream().map(String::valueOf).collect(joining(","));
    runCommand("taskset", "--all-tasks", "--pid", "--cpu-list", coreList, String.valueOf(getPid()));
  }

  /** Removes the node's data from the page cache, so that its next query reads from the disk. */
  void evictData() throws IOException {
    // The kernel keeps the cached pages that a process has mapped, so those go first.
    for (String mapping : Files.readAllLines(getProcessFile("maps"))) {
      if (mapping.contains(entry.dataDirectory() + "/")) {
        List<String> fields = Splitter.onPattern("[- ]").splitToList(mapping);
        pageOutRange(Long.parseLong(fields.get(0), 16), Long.parseLong(fields.get(1), 16));
      }
    }
    for (Path file : listFiles()) {
      runCommand("dd", "if=" + file, "iflag=nocache", "count=0");
    }
  }

  /** Needs the capability CAP_SYS_NICE. */
  @SuppressWarnings("restricted")
  private void pageOutRange(long start, long end) throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    MethodHandle close =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("close"), FunctionDescriptor.ofVoid(JAVA_INT));
    long byteCount;
    try (Arena arena = Arena.ofConfined()) {
      long range = arena.allocateFrom(JAVA_LONG, start, end - start).address();
      long descriptor = (long) syscall.invoke(SYS_PIDFD_OPEN, getPid(), 0L, 0L, 0L, 0L);
      byteCount =
          (long) syscall.invoke(SYS_PROCESS_MADVISE, descriptor, range, 1L, MADV_PAGEOUT, 0L);
      close.invoke((int) descriptor);
    } catch (Throwable e) {
      throw new IOException(e);
    }
    if (byteCount < 0) {
      throw new IOException(
          "process_madvise on pid %d failed; it needs CAP_SYS_NICE".formatted(getPid()));
    }
  }

  private long getPid() {
    return requireNonNull(entry.pid());
  }

  private Path getProcessFile(String name) {
    return Path.of("/proc", String.valueOf(getPid()), name);
  }

  private String readField(String fileName, String fieldName) throws IOException {
    return Files.readAllLines(getProcessFile(fileName)).stream()
        .filter(line -> line.startsWith(fieldName + ":"))
        .map(line -> line.substring(fieldName.length() + 1).strip())
        .findFirst()
        .orElseThrow();
  }

  private static void runCommand(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("%s failed: %s".formatted(String.join(" ", command), output));
    }
  }
}
