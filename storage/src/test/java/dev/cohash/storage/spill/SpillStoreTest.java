package dev.cohash.storage.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillStoreTest {
  private static final long MIN_FREE_BYTES = 1000;
  private static final byte[] PAYLOAD = new byte[100 - SpillFile.HEADER_BYTES];

  private final class FakeVolume implements SpillStore.Volume {
    final List<FileChannel> channels = new CopyOnWriteArrayList<>();
    long usableBytes = Long.MAX_VALUE;
    boolean isFull;

    @Override
    public FileChannel createFile(Path path) throws IOException {
      if (isFull) {
        throw new IOException("No space left on device");
      }
      FileChannel channel =
          new SpillStore.LocalVolume(Files.getFileStore(directory)).createFile(path);
      channels.add(channel);
      return channel;
    }

    @Override
    public long getUsableBytes() {
      return usableBytes;
    }
  }

  @TempDir Path directory;
  private final FakeVolume volume = new FakeVolume();
  private SpillStore store;

  @BeforeEach
  void createStore() {
    store = new SpillStore(directory, MIN_FREE_BYTES, volume);
  }

  @Test
  void createsItsDirectoryAgain() throws IOException {
    Path spillDirectory = directory.resolve("spill");
    try (SpillSpace space = SpillStore.openStore(spillDirectory, 0).openSpace("analyst")) {
      Files.delete(spillDirectory);
      SpillFile file = space.createFile();
      file.appendBlock(PAYLOAD);
      Files.delete(spillDirectory);
      file.appendBlock(PAYLOAD);

      assertThat(readPayloads(file)).containsExactly(PAYLOAD, PAYLOAD);
    }
  }

  @Test
  void readsBlocksInOrderRepeatedly() {
    try (SpillSpace space = store.openSpace("analyst", Long.MAX_VALUE)) {
      SpillFile file = space.createFile();
      assertThat(readPayloads(file)).isEmpty();
      List<byte[]> expected = new ArrayList<>();
      for (int length : new int[] {0, 1, 256 << 10, (1 << 20) + 1, 7}) {
        expected.add(new byte[length]);
        new Random(length).nextBytes(expected.getLast());
        file.appendBlock(expected.getLast());
      }
      assertThat(readPayloads(file)).containsExactlyElementsOf(expected);
      assertThat(readPayloads(file)).containsExactlyElementsOf(expected);
    }
  }

  @Test
  void detectsEachCorruptByteAndTruncation() throws IOException {
    try (SpillFile file = writeFile("analyst", 2)) {
      FileChannel channel = volume.channels.getFirst();
      for (int offset = 0; offset < channel.size(); offset++) {
        flipBit(channel, offset);
        assertFailure(SqlState.DATA_CORRUPTED, () -> readPayloads(file));
        flipBit(channel, offset);
      }
      assertThat(readPayloads(file)).hasSize(2);
      channel.truncate(100);
      assertFailure(SqlState.DATA_CORRUPTED, () -> readPayloads(file));
    }
  }

  @Test
  void quotaCoversAllQueriesOfOneRole() {
    try (SpillFile first = writeFile("analyst", 2);
        SpillFile second = writeFile("analyst", 1);
        SpillFile otherRole = writeFile("pricing", 3)) {
      assertFailure(SqlState.DISK_FULL, () -> second.appendBlock(PAYLOAD));
      assertFailure(SqlState.DISK_FULL, () -> readPayloads(second));
      first.appendBlock(PAYLOAD);
      assertThat(readPayloads(first)).hasSize(3);
      assertThat(readPayloads(otherRole)).hasSize(3);
    }
    assertThat(store.getUsedBytes()).isZero();
  }

  @Test
  void fullDiskFailsOnlyTheWritingQuery() {
    try (SpillFile unaffected = writeFile("analyst", 1)) {
      volume.isFull = true;
      assertFailure(SqlState.DISK_FULL, () -> writeFile("analyst", 1));
      volume.isFull = false;
      volume.usableBytes = MIN_FREE_BYTES + 99;
      assertFailure(SqlState.DISK_FULL, () -> writeFile("analyst", 1));
      volume.usableBytes++;
      unaffected.appendBlock(PAYLOAD);
      assertThat(readPayloads(unaffected)).hasSize(2);
      assertThat(store.getUsedBytes()).isEqualTo(200);
    }
  }

  @Test
  void cancellationDuringWritesReleasesAllFiles() throws Exception {
    SpillSpace space = store.openSpace("analyst", Long.MAX_VALUE);
    CountDownLatch writeLatch = new CountDownLatch(40);
    Runnable writer =
        () -> {
          while (true) {
            space.createFile().appendBlock(PAYLOAD);
            writeLatch.countDown();
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      List<Future<?>> futures = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        futures.add(executor.submit(() -> assertFailure(SqlState.QUERY_CANCELED, writer)));
      }
      writeLatch.await();
      space.close();
      for (Future<?> future : futures) {
        future.get();
      }
    }
    assertThat(volume.channels).noneMatch(FileChannel::isOpen);
    assertThat(store.getUsedBytes()).isZero();
  }

  @Test
  void noDirectoryEntrySurvivesACrash() throws IOException {
    Files.createFile(directory.resolve("0.spill"));
    store = SpillStore.openStore(directory, 0);
    try (SpillFile file = writeFile("analyst", 1)) {
      assertThat(directory).isEmptyDirectory();
      assertThat(readPayloads(file)).hasSize(1);
    }
  }

  /** Writes blocks of 100 bytes in a new space, under a quota of three blocks. */
  private SpillFile writeFile(String roleName, int blockCount) {
    SpillFile file = store.openSpace(roleName, 300).createFile();
    for (int index = 0; index < blockCount; index++) {
      file.appendBlock(PAYLOAD);
    }
    return file;
  }

  private static List<byte[]> readPayloads(SpillFile file) {
    return ImmutableList.copyOf(file.readBlocks());
  }

  private static void flipBit(FileChannel channel, int offset) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1);
    channel.read(buffer, offset);
    channel.write(ByteBuffer.wrap(new byte[] {(byte) (buffer.get(0) ^ 0x40)}), offset);
  }

  private static void assertFailure(SqlState expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.getSqlState()).isEqualTo(expected));
  }
}
