package dev.cohash.rpc;

import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.OutOfMemoryHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * One unit on a connection, big-endian.
 *
 * <pre>
 * frame = length:i32 kind:u8 typeId:i64 requestId:i64 payload
 * </pre>
 *
 * The length counts the bytes after it. The payload is a {@link WireCodec} value. The client's
 * first frame is a {@code HELLO}, whose {@code requestId} is its {@link
 * Transport#PROTOCOL_VERSION}.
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
    /**
     * Keeps an idle connection in the tables of firewalls, and detects one that they have dropped.
     */
    HEARTBEAT,
  }

  /** The payload of a {@code HELLO}: the address at which the client accepts connections. */
  record Hello(Address address, boolean isBulk) {}

  static final int HEADER_BYTES = 17;
  static final Frame KEEPALIVE = new Frame(Kind.KEEPALIVE, 0, 0, new byte[0]);

  /** Has a payload, so that a live peer answers it with a keepalive. */
  static final Frame RETIRE = new Frame(Kind.RETIRE, 0, 0, new byte[1]);

  /** Has a payload, like {@link #RETIRE}. */
  static final Frame HEARTBEAT = new Frame(Kind.HEARTBEAT, 0, 0, new byte[1]);

  /** Up to one TLS record, a copy costs less than a composite buffer. */
  private static final int MAX_COPIED_BYTES = 16_000;

  private static final List<Kind> KINDS = List.of(Kind.values());

  static Frame encodeFrame(Kind kind, long requestId, Object value) {
    return encodeFrame(kind, requestId, value, value.getClass());
  }

  /** The receiver decodes {@code value} as {@code type}, which may be a sealed interface. */
  static Frame encodeFrame(Kind kind, long requestId, Object value, Class<?> type) {
    return tryEncodeFrame(kind, requestId, value, type).orElseThrow(Frame::createHeapError);
  }

  /** Returns empty if the heap has no room for the frame. */
  static Optional<Frame> tryEncodeFrame(Kind kind, long requestId, Object value, Class<?> type) {
    return OutOfMemoryHandler.tryConversion(() -> WireCodec.encodeValue(value, type))
        .map(payload -> createFrame(kind, requestId, value, type, payload));
  }

  static SqlException createHeapError() {
    return MemoryPool.createLimitError(
        "a message does not fit into the free part of the heap of %d bytes of a process"
            .formatted(Runtime.getRuntime().maxMemory()));
  }

  private static Frame createFrame(
      Kind kind, long requestId, Object value, Class<?> type, byte[] payload) {
    if (payload.length > Transport.MAX_MESSAGE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s of %d bytes exceeds the message limit of %d bytes"
              .formatted(
                  value.getClass().getSimpleName(), payload.length, Transport.MAX_MESSAGE_BYTES),
          MemoryPool.LIMIT_HINT);
    }
    return new Frame(kind, HandlerRegistry.getTypeId(type), requestId, payload);
  }

  /** Reads a frame whose length field has been removed. Returns empty if it is dropped. */
  static Optional<Frame> readFrame(ByteBuf buffer) {
    Kind kind = KINDS.get(buffer.readByte());
    long typeId = buffer.readLong();
    long requestId = buffer.readLong();
    return receivePayload(kind, () -> ByteBufUtil.getBytes(buffer))
        .map(payload -> new Frame(kind, typeId, requestId, payload));
  }

  /** Returns empty if the frame is dropped. */
  <T> Optional<T> decodePayload(Class<T> type) {
    return receivePayload(kind, () -> WireCodec.decodeValue(payload, type));
  }

  /**
   * A message for which the heap has no room is dropped, as any message may be lost. Other frames
   * throw, which closes the connection and so fails its requests.
   */
  private static <T> Optional<T> receivePayload(Kind kind, Supplier<T> conversion) {
    Optional<T> result = OutOfMemoryHandler.tryConversion(conversion);
    if (result.isEmpty() && kind != Kind.MESSAGE) {
      throw createHeapError();
    }
    return result;
  }

  @SuppressWarnings("EnumOrdinal") // MessageCompatibilityTest fixes the order of Kind.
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
