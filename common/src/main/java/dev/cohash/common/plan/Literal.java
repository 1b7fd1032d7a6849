package dev.cohash.common.plan;

import dev.cohash.common.codec.EncodedBy;
import dev.cohash.common.codec.TypeCodec;
import dev.cohash.common.codec.WireReader;
import dev.cohash.common.codec.WireWriter;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constant; {@code value} has the boxed class that {@code TypeKind} gives for {@code type}. */
@EncodedBy(Literal.Codec.class)
public record Literal(DataType type, @Nullable Object value) implements Expression {
  public static final Literal TRUE = new Literal(DataType.BOOLEAN, true);
  public static final Literal FALSE = new Literal(DataType.BOOLEAN, false);

  static final class Codec implements TypeCodec<Literal> {
    @Override
    public void writeValue(WireWriter writer, Literal literal) {
      List<@Nullable Object> row = Collections.singletonList(literal.value());
      writer.writeBytes(Batch.fromRows(List.of(literal.type()), List.of(row)).toBytes());
    }

    @Override
    public Literal readValue(WireReader reader) {
      Batch batch = Batch.fromBytes(reader.readBytes());
      return new Literal(batch.types().getFirst(), batch.getValue(0, 0));
    }
  }
}
