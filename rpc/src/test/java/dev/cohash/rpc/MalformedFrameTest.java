package dev.cohash.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Bytes;
import com.sun.management.ThreadMXBean;
import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Frame.Hello;
import dev.cohash.rpc.Frame.Kind;
import dev.cohash.rpc.cluster.PartitionSet;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A malformed frame costs its connection, and never the process that receives it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MalformedFrameTest {
  private static final long SEED = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(100);

  /** A few times the largest {@link PartitionSet}. The inputs have a few kilobytes at most. */
  private static final long MAX_ALLOCATED_BYTES = 16 << 20;

  record Echo(PartitionSet partitions, List<Batch> batches) implements Request<Echo> {}

  @AutoClose private final Transport client = NettyTransport.start(Address.createLoopback(0));
  @AutoClose private final Transport server = NettyTransport.start(Address.createLoopback(0));
  private final SplittableRandom random = new SplittableRandom(SEED);

  @BeforeEach
  void registerHandler() {
    server.registerRequestHandler(Echo.class, CompletableFuture::completedFuture);
  }

  /** A node exits on an OutOfMemoryError, so no length may be trusted for an allocation. */
  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void decodesOrRejectsAPayloadWithinBoundedMemory(int rowCount) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    byte[] valid = WireCodec.encodeValue(createEcho(rowCount), Echo.class);
    int trialCount = 20_000;
    int rejectedCount = 0;
    for (int trialIndex = 0; trialIndex < trialCount; trialIndex++) {
      byte[] payload = mutateBytes(valid);
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      Throwable failure = catchThrowable(() -> WireCodec.decodeValue(payload, Echo.class));
      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
          .as("bytes allocated in trial %d", trialIndex)
          .isLessThan(MAX_ALLOCATED_BYTES);
      assertThat(failure instanceof Error).as("trial %d: %s", trialIndex, failure).isFalse();
      rejectedCount += failure == null ? 0 : 1;
    }
    assertThat(rejectedCount).isBetween(1, trialCount - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsServingAfterMutatedStreams(boolean isBulk) throws IOException {
    byte[] request = encodeFrame(Frame.encodeFrame(Kind.REQUEST, 1, createEcho(3)));
    for (int trialIndex = 0; trialIndex < 200; trialIndex++) {
      byte[] hello = encodeHello(isBulk);
      try (Socket socket = connectToServer()) {
        socket
            .getOutputStream()
            .write(
                trialIndex % 4 == 0
                    ? Bytes.concat(mutateBytes(hello), request)
                    : Bytes.concat(hello, mutateBytes(request)));
        socket.shutdownOutput();
        readUntilClosed(socket);
      }
      Echo response = client.sendRequest(server.getLocalAddress(), createEcho(1), TIMEOUT).join();
      assertThat(response.partitions().getCount()).as("after trial %d", trialIndex).isEqualTo(3);
    }
  }

  /** The sender learns of the failure at once, and does not wait for its timeout. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesTheConnectionOfAnUndecodableRequest(boolean isBulk) throws IOException {
    Frame request =
        new Frame(Kind.REQUEST, HandlerRegistry.getTypeId(Echo.class), 1, new byte[] {1, 2, 3});
    try (Socket socket = connectToServer()) {
      socket.getOutputStream().write(Bytes.concat(encodeHello(isBulk), encodeFrame(request)));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesAReplacedConnectionOnceBothPeersHaveRetiredIt(boolean isBulk) throws IOException {
    byte[] greeting =
        Bytes.concat(
            encodeHello(isBulk), encodeFrame(Frame.encodeFrame(Kind.REQUEST, 1, createEcho(1))));
    try (Socket first = connectToServer();
        Socket second = connectToServer()) {
      for (Socket socket : List.of(first, second)) {
        socket.getOutputStream().write(greeting);
        assertThat(socket.getInputStream().read()).isNotNegative();
      }
      first.getOutputStream().write(encodeFrame(Frame.RETIRE));

      assertThat(first.getInputStream().readAllBytes()).endsWith(encodeFrame(Frame.RETIRE));
    }
  }

  /** Has every vector encoding; a batch of many rows is packed. */
  private static Echo createEcho(int rowCount) {
    List<DataType> types =
        List.of(
            DataType.BIGINT,
            DataType.DOUBLE,
            DataType.TEXT,
            DataType.NUMERIC,
            DataType.INTERVAL,
            DataType.createArray(DataType.TEXT));
    List<List<Object>> rows =
        LongStream.range(0, rowCount)
            .mapToObj(
                row ->
                    Arrays.<Object>asList(
                        row % 3 == 0 ? null : row,
                        row / 4.0,
                        "v" + row % 5,
                        BigDecimal.valueOf(row, 1),
                        new Interval(1, 2, row),
                        List.of("a")))
            .toList();
    Batch batch = Batch.fromRows(types, rows);
    return new Echo(
        PartitionSet.fromIndexes(0, 64, 3_999),
        List.of(batch.selectColumns(List.of(0, 1, 2)), batch.selectRows(new int[] {0})));
  }

  /** Flips a bit, writes a run of one byte, which makes extreme lengths, or truncates. */
  private byte[] mutateBytes(byte[] original) {
    byte[] bytes = original.clone();
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      int index = random.nextInt(bytes.length);
      int end = Math.min(bytes.length, index + random.nextInt(1, 6));
      switch (random.nextInt(8)) {
        case 0 -> bytes = Arrays.copyOf(bytes, end);
        case 1 -> Arrays.fill(bytes, index, end, (byte) 0x7f);
        case 2 -> Arrays.fill(bytes, index, end, (byte) 0xff);
        case 3 -> Arrays.fill(bytes, index, end, (byte) random.nextInt());
        default -> bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
    }
    return bytes;
  }

  private Socket connectToServer() throws IOException {
    return new Socket(server.getLocalAddress().host(), server.getLocalAddress().port());
  }

  /** The server never connects to this address: it replies on the connection of the request. */
  private static byte[] encodeHello(boolean isBulk) {
    return encodeFrame(
        Frame.encodeFrame(
            Kind.HELLO, Transport.PROTOCOL_VERSION, new Hello(Address.createLoopback(0), isBulk)));
  }

  private static byte[] encodeFrame(Frame frame) {
    return ByteBufUtil.getBytes(frame.toBuffer(UnpooledByteBufAllocator.DEFAULT));
  }

  private static void readUntilClosed(Socket socket) throws IOException {
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketException _) {
      // The server closed the connection before it had read everything, which resets it.
    }
  }
}
