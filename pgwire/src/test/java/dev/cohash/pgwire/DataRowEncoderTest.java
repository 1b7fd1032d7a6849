package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.format.BinaryFormat;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Batch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DataRowEncoderTest {
  private static final int ROW_COUNT = 5_000;
  private static final long[] BOUNDARY_VALUES = {Long.MIN_VALUE, -100, -1, 0, 9, Long.MAX_VALUE};
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.createNumeric(38, 2),
          DataType.createNumeric(38, 25),
          DataType.BOOLEAN,
          DataType.DATE,
          DataType.TEXT,
          DataType.createChar(6));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void agreesWithTheFormatsOfBoxedValues() throws IOException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      rows.add(TYPES.stream().map(this::drawValue).toList());
    }
    // Each column occurs twice as text and once in binary.
    List<Integer> columnIndexes =
        IntStream.range(0, 3 * TYPES.size()).mapToObj(index -> index % TYPES.size()).toList();
    Batch batch = Batch.fromRows(TYPES, rows).selectColumns(columnIndexes);
    ValueFormats formats =
        new ValueFormats(
            IntStream.range(0, columnIndexes.size())
                .mapToObj(index -> index >= 2 * TYPES.size())
                .toList());
    List<ResultColumn> columns =
        batch.types().stream().map(type -> new ResultColumn("name", type)).toList();
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    new DataRowEncoder(columns, batch, formats, ZoneOffset.UTC).writeRows(1, ROW_COUNT, output);

    ByteBuffer expected = ByteBuffer.allocate(output.size());
    for (int rowIndex = 1; rowIndex < ROW_COUNT; rowIndex++) {
      putRow(expected, batch, rowIndex, formats);
    }
    assertThat(expected.flip().mismatch(ByteBuffer.wrap(output.toByteArray()))).isEqualTo(-1);
  }

  private @Nullable Object drawValue(DataType type) {
    if (random.nextInt(5) == 0) {
      return null;
    }
    return switch (type.kind()) {
      case TEXT, CHAR -> "größe".substring(random.nextInt(6));
      case BOOLEAN, DATE -> LongEncoding.decodeValue(type, random.nextInt(2));
      default ->
          LongEncoding.decodeValue(
              type,
              random.nextBoolean()
                  ? BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]
                  : random.nextLong() >> random.nextInt(Long.SIZE));
    };
  }

  private static void putRow(ByteBuffer output, Batch batch, int rowIndex, ValueFormats formats) {
    int lengthOffset = output.put((byte) 'D').position();
    output.putInt(0).putShort((short) batch.types().size());
    for (int index = 0; index < batch.types().size(); index++) {
      DataType type = batch.types().get(index);
      Object value = batch.getValue(rowIndex, index);
      if (value == null) {
        output.putInt(-1);
        continue;
      }
      byte[] bytes =
          formats.isBinary(index)
              ? BinaryFormat.encodeValue(type, value)
              : TextFormat.formatValue(type, value, ZoneOffset.UTC).getBytes(UTF_8);
      output.putInt(bytes.length).put(bytes);
    }
    output.putInt(lengthOffset, output.position() - lengthOffset);
  }
}
