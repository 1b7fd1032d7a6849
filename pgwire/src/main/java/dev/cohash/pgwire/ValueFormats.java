package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;

/** The format codes of a Bind message: none for all text, one for every value, or one per value. */
record ValueFormats(List<Boolean> binaryFlags) {
  static final ValueFormats ALL_TEXT = new ValueFormats(List.of());

  static ValueFormats readFormats(FrontendMessage message) {
    List<Boolean> binaryFlags = new ArrayList<>();
    for (int remaining = message.readUnsignedShort(); remaining > 0; remaining--) {
      int code = message.readUnsignedShort();
      if (code > 1) {
        throw new SqlException(SqlState.PROTOCOL_VIOLATION, "unsupported format code " + code);
      }
      binaryFlags.add(code == 1);
    }
    return new ValueFormats(binaryFlags);
  }

  void checkValueCount(int valueCount) {
    if (binaryFlags.size() > 1 && binaryFlags.size() != valueCount) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d format codes for %d values"
              .formatted(binaryFlags.size(), valueCount));
    }
  }

  boolean isBinary(int valueIndex) {
    return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : valueIndex);
  }
}
