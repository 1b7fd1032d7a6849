package dev.cohash.rpc;

import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * One unit on a connection, big-endian.
 *
 * <pre>
 * frame = length:i32 kind:u8 typeId:i64 requestId:i64 payload
 * </pre>
 *
 * The length counts the bytes after it. The payload is a {@link WireCodec} value. The client's
 * first frame is a {@code HELLO}.
 */
record Frame(Kind kind, long typeId, long requestId, byte[] payload) {
  enum Kind {
    HELLO,
    /** Shows a peer that its bytes arrive, when there is nothing else to send. */
    KEEPALIVE,
    MESSAGE,
    REQUEST,
    RESPONSE,
    ERROR,
    /** The sender has replaced the connection, and awaits no response on it. */
    RETIRE,
  }

  /** The payload of a {@code HELLO}: the address at which the client accepts connections. */
  record Hello(int protocolVersion, Address address, boolean isBulk) {}

  static final int PROTOCOL_VERSION = 3;
  static final int HEADER_BYTES = 17;
  static final Frame KEEPALIVE = new Frame(Kind.KEEPALIVE, 0, 0, new byte[0]);

  /** Has a payload, so that a live peer answers it with a keepalive. */
  static final Frame RETIRE = new Frame(Kind.RETIRE, 0, 0, new byte[1]);

  /** Up to one TLS record, a copy costs less than a composite buffer. */
  private static final int MAX_COPIED_BYTES = 16_000;

  private static final List<Kind> KINDS = List.of(Kind.values());

  static Frame encodeFrame(Kind kind, long requestId, Object value) {
    return encodeFrame(kind, requestId, value, value.getClass());
  }

  /** The receiver decodes {@code value} as {@code type}, which may be a sealed interface. */
  static Frame encodeFrame(Kind kind, long requestId, Object value, Class<?> type) {
    byte[] payload = WireCodec.encodeValue(value, type);
    if (payload.length > Transport.MAX_MESSAGE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s of %d bytes exceeds the message limit of %d bytes"
              .formatted(
                  value.getClass().getSimpleName(), payload.length, Transport.MAX_MESSAGE_BYTES));
    }
    return new Frame(kind, HandlerRegistry.getTypeId(type), requestId, payload);
  }

  /** Reads a frame whose length field has been removed. */
  static Frame readFrame(ByteBuf buffer) {
    return new Frame(
        KINDS.get(buffer.readByte()),
        buffer.readLong(),
        buffer.readLong(),
        ByteBufUtil.getBytes(buffer));
  }

  @SuppressWarnings("EnumOrdinal") // PROTOCOL_VERSION covers the order of Kind.
  ByteBuf toBuffer(ByteBufAllocator allocator) {
    boolean isCopied = payload.length <= MAX_COPIED_BYTES;
    ByteBuf header =
        allocator
            .ioBuffer(Integer.BYTES + HEADER_BYTES + (isCopied ? payload.length : 0))
            .writeInt(HEADER_BYTES + payload.length)
            .writeByte(kind.ordinal())
            .writeLong(typeId)
            .writeLong(requestId);
    return isCopied
        ? header.writeBytes(payload)
        : Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(payload));
  }
}
