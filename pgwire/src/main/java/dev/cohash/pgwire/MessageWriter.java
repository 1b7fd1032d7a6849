package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.error.ResultChangedException;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;
import dev.cohash.common.type.TypeKind;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the server's messages. Nothing is certain to be sent before {@link #flush}. */
final class MessageWriter {
  /** The messages that have no body. */
  enum Signal {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    COPY_DONE('c'),
    EMPTY_QUERY('I'),
    NO_DATA('n'),
    PORTAL_SUSPENDED('s');

    private final char type;

    Signal(char type) {
      this.type = type;
    }
  }

  /** An idle connection keeps no buffer of a longer message. */
  private static final int MAX_RETAINED_BYTES = 16 << 10;

  private final DataOutputStream output;
  private ByteArrayOutputStream bodyBytes = new ByteArrayOutputStream();
  private DataOutputStream body = new DataOutputStream(bodyBytes);

  MessageWriter(OutputStream output) {
    this.output = new DataOutputStream(new BufferedOutputStream(output));
  }

  void flush() throws IOException {
    output.flush();
  }

  void writeSignal(Signal signal) throws IOException {
    finishMessage(signal.type);
  }

  void writeAuthentication(int code, String payload) throws IOException {
    body.writeInt(code);
    body.write(payload.getBytes(UTF_8));
    finishMessage('R');
  }

  void writeProtocolNegotiation(List<String> unknownOptions) throws IOException {
    body.writeInt(Handshake.PROTOCOL_3_0);
    body.writeInt(unknownOptions.size());
    for (String option : unknownOptions) {
      writeString(option);
    }
    finishMessage('v');
  }

  void writeBackendKey(long cancelKey) throws IOException {
    body.writeLong(cancelKey);
    finishMessage('K');
  }

  void writeParameterStatus(String name, String value) throws IOException {
    writeString(name);
    writeString(value);
    finishMessage('S');
  }

  void writeReadyForQuery(ClientSession.TransactionStatus status) throws IOException {
    body.writeByte(
        switch (status) {
          case IDLE -> 'I';
          case IN_TRANSACTION -> 'T';
          case FAILED -> 'E';
        });
    finishMessage('Z');
  }

  void writeParameterDescription(List<Integer> typeOids) throws IOException {
    body.writeShort(typeOids.size());
    for (int typeOid : typeOids) {
      body.writeInt(typeOid);
    }
    finishMessage('t');
  }

  void writeRowDescription(List<ResultColumn> columns, ValueFormats formats) throws IOException {
    formats.checkValueCount(columns.size());
    body.writeShort(columns.size());
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      DataType type = columns.get(columnIndex).type();
      writeString(columns.get(columnIndex).name());
      body.writeInt(0); // No source table.
      body.writeShort(0); // No source column.
      body.writeInt(PgType.getTypeOid(type));
      body.writeShort(
          type.kind() == TypeKind.ARRAY ? -1 : PgType.fromDataType(type).getByteLength());
      body.writeInt(PgType.getTypeModifier(type));
      body.writeShort(formats.isBinary(columnIndex) ? 1 : 0);
    }
    finishMessage('T');
  }

  void writeDataRows(DataRowEncoder rows, int start, int end) throws IOException {
    rows.writeRows(start, end, output);
  }

  void writeCommandComplete(String tag) throws IOException {
    writeString(tag);
    finishMessage('C');
  }

  void writeCopyInResponse(int columnCount, boolean isBinary) throws IOException {
    writeCopyResponse('G', columnCount, isBinary);
  }

  void writeCopyOutResponse(int columnCount, boolean isBinary) throws IOException {
    writeCopyResponse('H', columnCount, isBinary);
  }

  /** Bypasses the body buffer, which would keep the size of the longest line while idle. */
  void writeCopyData(byte[] bytes) throws IOException {
    output.writeByte('d');
    output.writeInt(Integer.BYTES + bytes.length);
    output.write(bytes);
  }

  /** {@code severity} is ERROR, or FATAL if the connection then closes. */
  void writeError(String severity, SqlException error) throws IOException {
    writeFields(severity, error.getSqlState(), error.getMessage(), error.getHint());
    if (error instanceof ResultChangedException) {
      // asyncpg and pgjdbc prepare a statement again only if this routine reports the error.
      writeString("RRevalidateCachedQuery");
    }
    body.writeByte(0);
    finishMessage('E');
  }

  void writeNotice(Notice notice) throws IOException {
    writeFields(notice.severity().name(), notice.sqlState(), notice.message(), null);
    if (notice.layout() != null) {
      // The field for a column's name, which drivers expose and psql hides.
      writeString("c" + notice.layout().formatText());
    }
    body.writeByte(0);
    finishMessage('N');
  }

  private void writeCopyResponse(char type, int columnCount, boolean isBinary) throws IOException {
    body.writeBoolean(isBinary);
    body.writeShort(columnCount);
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      body.writeShort(isBinary ? 1 : 0);
    }
    finishMessage(type);
  }

  private void writeFields(
      String severity, SqlState sqlState, String message, @Nullable String hint)
      throws IOException {
    bodyBytes.reset();
    writeString("S" + severity);
    writeString("V" + severity);
    writeString("C" + sqlState.getCode());
    writeString("M" + message);
    if (hint != null) {
      writeString("H" + hint);
    }
  }

  /** A NUL in {@code value}, which may quote a user's data, would start another field. */
  private void writeString(String value) throws IOException {
    body.write(value.replace('\0', '\uFFFD').getBytes(UTF_8));
    body.writeByte(0);
  }

  private void finishMessage(char type) throws IOException {
    output.writeByte(type);
    output.writeInt(Integer.BYTES + bodyBytes.size());
    bodyBytes.writeTo(output);
    if (bodyBytes.size() > MAX_RETAINED_BYTES) {
      bodyBytes = new ByteArrayOutputStream();
      body = new DataOutputStream(bodyBytes);
    } else {
      bodyBytes.reset();
    }
  }
}
