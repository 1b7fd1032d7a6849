import dev.cohash.common.codec.Cbor;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.MetadataStore;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Applies a Raft log with the release on the class path, and writes the archive that
 * ArchivedLogTest reads and documents. Arguments: the output file and the log segments.
 */
class LogArchiveWriter {
  static final int SEGMENT_HEADER_BYTES = 8;
  static final int FORK_INTERVAL = 8;
  static final int FORK_ENTRY_COUNT = 32;

  record Fork(int startIndex, List<Integer> entryIndexes, List<CommandResult> results) {}

  record Archive(
      List<byte[]> entries, List<CommandResult> results, byte[] snapshot, List<Fork> forks) {}

  public static void main(String[] arguments) throws Exception {
    List<byte[]> entries = new ArrayList<>();
    for (int index = 1; index < arguments.length; index++) {
      entries.addAll(readEntries(Path.of(arguments[index])));
    }
    Path snapshotFile = Files.createTempFile("snapshot", null);
    Random random = new Random(1);
    MetadataStore store = new MetadataStore();
    List<CommandResult> results = new ArrayList<>();
    List<Fork> forks = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      if (index % FORK_INTERVAL == 0 && store.getState().placement().isAssigned()) {
        List<Integer> entryIndexes =
            new ArrayList<>(
                IntStream.range(index, Math.min(index + FORK_ENTRY_COUNT, entries.size()))
                    .boxed()
                    .toList());
        Collections.shuffle(entryIndexes, random);
        // Commits need their batches and table ids, whose values depend on the order.
        List<Integer> orderedIndexes = new ArrayList<>();
        for (int entryIndex : entryIndexes.stream().sorted().toList()) {
          String type = decodeCommand(entries.get(entryIndex)).getClass().getSimpleName();
          if (type.equals("BeginBatch") || type.equals("ReserveTableId")) {
            orderedIndexes.add(entryIndex);
          }
        }
        entryIndexes.removeAll(orderedIndexes);
        entryIndexes.addAll(0, orderedIndexes);
        store.writeSnapshot(snapshotFile);
        MetadataStore fork = new MetadataStore();
        fork.loadSnapshot(snapshotFile);
        List<CommandResult> forkResults = new ArrayList<>();
        for (int entryIndex : entryIndexes) {
          forkResults.add(fork.applyCommand(decodeCommand(entries.get(entryIndex))));
        }
        forks.add(new Fork(index, entryIndexes, forkResults));
      }
      results.add(store.applyCommand(decodeCommand(entries.get(index))));
    }
    store.writeSnapshot(snapshotFile);
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
      output.write(
          Cbor.encodeValue(new Archive(entries, results, Files.readAllBytes(snapshotFile), forks)));
    }
    Files.delete(snapshotFile);
  }

  /** Each record is a length-delimited entry and a checksum. Zeros follow the last. */
  static List<byte[]> readEntries(Path segmentFile) throws Exception {
    InputStream input = new ByteArrayInputStream(Files.readAllBytes(segmentFile));
    input.skipNBytes(SEGMENT_HEADER_BYTES);
    List<byte[]> entries = new ArrayList<>();
    for (LogEntryProto proto;
        (proto = LogEntryProto.parseDelimitedFrom(input)) != null && proto.getTerm() > 0;
        input.skipNBytes(Integer.BYTES)) {
      if (proto.hasStateMachineLogEntry()) {
        entries.add(proto.getStateMachineLogEntry().getLogData().toByteArray());
      }
    }
    return entries;
  }

  static Command decodeCommand(byte[] entry) throws Exception {
    Class<?> entryType;
    try {
      entryType = Class.forName("dev.cohash.metadata.raft.LogEntry");
    } catch (ClassNotFoundException _) {
      entryType = Class.forName("dev.cohash.metadata.raft.RatisStateMachine$LogEntry");
    }
    Method accessor = entryType.getDeclaredMethod("command");
    accessor.setAccessible(true);
    return (Command) accessor.invoke(Cbor.decodeValue(entry, entryType));
  }
}
