package dev.cohash.pgwire;

import dev.cohash.common.error.SqlState;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Frames the client's messages: a type byte, then a 32-bit length that counts itself. */
final class MessageReader {
  /** The limit before authentication, as in PostgreSQL. */
  static final int MAX_STARTUP_BYTES = 10_000;

  static final int MAX_MESSAGE_BYTES = 64 << 20;

  private final DataInputStream input;

  MessageReader(InputStream input) {
    this.input = new DataInputStream(input);
  }

  /** Reads a startup packet, which has no type byte. */
  FrontendMessage readStartupPacket() throws IOException {
    return new FrontendMessage('\0', readBody(readBodyLength(), MAX_STARTUP_BYTES));
  }

  FrontendMessage readMessage(int maxBytes) throws IOException {
    char type = readType();
    return new FrontendMessage(type, readBody(readBodyLength(), maxBytes));
  }

  char readType() throws IOException {
    return (char) input.readUnsignedByte();
  }

  int readBodyLength() throws IOException {
    int length = input.readInt();
    if (length < Integer.BYTES) {
      throw new FatalProtocolException(
          SqlState.PROTOCOL_VIOLATION, "invalid message length " + length);
    }
    return length - Integer.BYTES;
  }

  static void checkLength(int length, int maxBytes) throws FatalProtocolException {
    if (length > maxBytes) {
      throw new FatalProtocolException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message length %d exceeds the limit of %d bytes".formatted(length, maxBytes));
    }
  }

  byte[] readBody(int length, int maxBytes) throws IOException {
    checkLength(length, maxBytes);
    byte[] body =
        input.readNBytes(length); // Allocates as bytes arrive, not from the claimed length.
    if (body.length < length) {
      throw new EOFException("the connection closed inside a message");
    }
    return body;
  }

  void readFully(byte[] buffer, int offset, int length) throws IOException {
    input.readFully(buffer, offset, length);
  }

  void skipBytes(int length) throws IOException {
    input.skipNBytes(length);
  }
}
