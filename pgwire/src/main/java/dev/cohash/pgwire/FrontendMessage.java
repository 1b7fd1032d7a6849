package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.BinaryFormat;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One message from the client, read field by field. A short body is a protocol violation. */
final class FrontendMessage {
  private final char type;
  private final ByteBuffer body;

  FrontendMessage(char type, byte[] body) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
  }

  /** Returns the same message at the same position, for reading ahead. */
  FrontendMessage duplicateMessage() {
    FrontendMessage copy = new FrontendMessage(type, body.array());
    copy.body.position(body.position());
    return copy;
  }

  char getType() {
    return type;
  }

  int getLength() {
    return body.limit();
  }

  char readChar() {
    return (char) takeBytes(1).get();
  }

  int readUnsignedShort() {
    return Short.toUnsignedInt(takeBytes(Short.BYTES).getShort());
  }

  int readInt() {
    return takeBytes(Integer.BYTES).getInt();
  }

  /** Reads a NUL-terminated UTF-8 string. */
  String readString() {
    int end = body.position();
    while (end < body.limit() && body.get(end) != 0) {
      end++;
    }
    String value = BinaryFormat.decodeUtf8(takeBytes(end - body.position()));
    takeBytes(1);
    return value;
  }

  /** Reads a length-prefixed value; length -1 is NULL. */
  @Nullable ByteBuffer readValue() {
    int length = readInt();
    return length == -1 ? null : takeBytes(length);
  }

  ByteBuffer readRemainder() {
    return takeBytes(body.remaining());
  }

  private ByteBuffer takeBytes(int length) {
    if (length < 0 || length > body.remaining()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "a field of %d bytes exceeds the %d bytes left in the message"
              .formatted(length, body.remaining()));
    }
    ByteBuffer slice = body.slice(body.position(), length);
    body.position(body.position() + length);
    return slice;
  }
}
