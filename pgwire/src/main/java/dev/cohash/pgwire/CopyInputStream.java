package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.io.InputStream;

/**
 * The bytes of the client's CopyData messages, which may be of any size. The stream ends only at
 * CopyDone, so a lost connection is an error and never a shorter file.
 */
final class CopyInputStream extends InputStream {
  private static final int MAX_OTHER_MESSAGE_BYTES = 1 << 16;

  private final MessageReader reader;
  private int remainingBytes;
  private boolean done;

  CopyInputStream(MessageReader reader) {
    this.reader = reader;
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    while (remainingBytes == 0 && !done) {
      readMessageHeader();
    }
    if (done) {
      return -1;
    }
    int byteCount = Math.min(length, remainingBytes);
    reader.readFully(buffer, offset, byteCount);
    remainingBytes -= byteCount;
    return byteCount;
  }

  /** Skips to the next message boundary. The connection ignores later COPY messages. */
  void skipCurrentMessage() throws IOException {
    reader.skipBytes(remainingBytes);
    remainingBytes = 0;
  }

  private void readMessageHeader() throws IOException {
    char type = reader.readType();
    int length = reader.readBodyLength();
    if (type == 'd') {
      remainingBytes = length;
      return;
    }
    FrontendMessage message =
        new FrontendMessage(type, reader.readBody(length, MAX_OTHER_MESSAGE_BYTES));
    switch (type) {
      case 'c' -> done = true;
      case 'f' ->
          throw new SqlException(
              SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
      case 'H', 'S' -> {} // The protocol ignores Flush and Sync during COPY.
      default ->
          throw new FatalProtocolException(
              SqlState.PROTOCOL_VIOLATION,
              "unexpected message type %d during COPY".formatted((int) type));
    }
  }
}
