package dev.cohash.common.expression;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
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
@JsonIncludeProperties("batch")
@EncodedBy(Literal.Codec.class)
public record Literal(DataType type, @Nullable Object value) implements Expression {
  public static final Literal TRUE = new Literal(DataType.BOOLEAN, true);
  public static final Literal FALSE = new Literal(DataType.BOOLEAN, false);

  @JsonCreator
  static Literal fromBatch(@JsonProperty("batch") Batch batch) {
    return new Literal(batch.types().getFirst(), batch.getValue(0, 0));
  }

  @JsonProperty("batch")
  Batch toBatch() {
    return Batch.fromRows(List.of(type), List.of(Collections.singletonList(value)));
  }

  static final class Codec implements TypeCodec<Literal> {
    @Override
    public void writeValue(WireWriter writer, Literal literal) {
      writer.writeBytes(literal.toBatch().toBytes());
    }

    @Override
    public Literal readValue(WireReader reader) {
      return fromBatch(Batch.fromBytes(reader.readBytes()));
    }
  }
}
