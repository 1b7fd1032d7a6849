package dev.cohash.common.format;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.type.DataType;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BinaryFormatTest {
  /** The fields are the digit count, the weight, the sign, the scale and the digits. */
  @ParameterizedTest
  @CsvSource({
    "0001 0001 0000 fffe 0001, 22P03",
    "0001 0001 0000 4000 0001, 22P03",
    "0001 0001 1234 0002 0001, 22P03",
    "0000 0000 c000 0000, 0A000"
  })
  void rejectsInvalidNumeric(String fields, String expectedState) {
    ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(fields.replace(" ", "")));
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> BinaryFormat.decodeValue(DataType.NUMERIC, bytes))
        .extracting(error -> error.getSqlState().getCode())
        .isEqualTo(expectedState);
  }
}
