package dev.cohash.common.format;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import java.time.ZoneId;

/** Parses many values of one type into a vector, as {@link TextFormat#parseValue} would. */
public final class ColumnParser {
  private final DataType type;
  private final ZoneId zone;
  private final DateOrder dateOrder;
  private final VectorBuilder builder;
  private final boolean isEncodedNumber;
  private final long minEncoded;
  private final long maxEncoded;

  public ColumnParser(DataType type, int expectedRowCount, ZoneId zone, DateOrder dateOrder) {
    this.type = type;
    this.zone = zone;
    this.dateOrder = dateOrder;
    builder = new VectorBuilder(type);
    builder.reserveRows(expectedRowCount);
    isEncodedNumber = type.hasLongEncoding() && type.kind().isNumber();
    minEncoded = isEncodedNumber ? TypeLimits.getMinEncoded(type) : 0;
    maxEncoded = isEncodedNumber ? TypeLimits.getMaxEncoded(type) : 0;
  }

  public void appendNull() {
    builder.appendNull();
  }

  /** Appends the value of {@code text[start, end)}. A plain number allocates nothing. */
  public void appendText(char[] text, int start, int end) {
    if (isEncodedNumber) {
      long encoded = NumberText.parseCanonical(text, start, end, type.scale());
      if (encoded != TextFormat.NOT_CANONICAL && encoded >= minEncoded && encoded <= maxEncoded) {
        builder.appendLong(encoded);
        return;
      }
    }
    TextFormat.appendParsed(builder, type, new String(text, start, end - start), zone, dateOrder);
  }

  public Vector buildVector() {
    return builder.build();
  }
}
