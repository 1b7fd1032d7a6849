package dev.cohash.estimation;

import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the values, bounds and statuses of an approximate answer, row by row. */
final class AnswerColumns {
  private final List<Variable> outputs;
  private final BitSet outputsWithInterval;
  private final List<VectorBuilder> values;
  private final List<VectorBuilder> lows;
  private final List<VectorBuilder> highs;
  private final List<String> statuses = new ArrayList<>();

  AnswerColumns(List<Variable> outputs, BitSet outputsWithInterval) {
    this.outputs = outputs;
    this.outputsWithInterval = outputsWithInterval;
    Supplier<List<VectorBuilder>> builders =
        () -> outputs.stream().map(output -> new VectorBuilder(output.type())).toList();
    values = builders.get();
    lows = builders.get();
    highs = builders.get();
  }

  int getRowCount() {
    return statuses.size();
  }

  List<String> getStatuses() {
    return statuses;
  }

  /** Appends a row of {@code source}, or NULL if there is no source. */
  void appendValue(int outputIndex, @Nullable Vector source, int rowIndex) {
    if (source == null) {
      values.get(outputIndex).appendNull();
    } else {
      values.get(outputIndex).appendRow(source, rowIndex);
    }
  }

  void appendExactBounds(int outputIndex, Vector source, int rowIndex) {
    lows.get(outputIndex).appendRow(source, rowIndex);
    highs.get(outputIndex).appendRow(source, rowIndex);
  }

  /** Appends {@code bounds}, rounded outward. An end that equals the estimate is copied from it. */
  void appendBounds(
      int outputIndex, Range bounds, Vector estimates, int rowIndex, double encodedEstimate) {
    DataType type = outputs.get(outputIndex).type();
    for (RoundingMode rounding : List.of(RoundingMode.FLOOR, RoundingMode.CEILING)) {
      VectorBuilder builder = (rounding == RoundingMode.FLOOR ? lows : highs).get(outputIndex);
      double end = rounding == RoundingMode.FLOOR ? bounds.low() : bounds.high();
      if (end == encodedEstimate) {
        builder.appendRow(estimates, rowIndex);
      } else {
        builder.appendValue(ValueEncoding.decodeValue(type, end, rounding));
      }
    }
  }

  void finishRow(RowStatus status) {
    statuses.add(status.getSqlName());
  }

  /** Appends the row that carries the label of an answer without other rows. */
  void appendNullRow() {
    values.forEach(VectorBuilder::appendNull);
    outputsWithInterval.stream()
        .forEach(index -> List.of(lows, highs).forEach(ends -> ends.get(index).appendNull()));
    finishRow(RowStatus.POSSIBLY_MISSING);
  }

  /** Returns a column whose role is VALUE, LOW, HIGH or STATUS. */
  Vector buildColumn(AnswerShape.Column column) {
    return switch (column.role()) {
      case LOW -> lows.get(column.outputIndex()).build();
      case HIGH -> highs.get(column.outputIndex()).build();
      case STATUS -> {
        VectorBuilder builder = new VectorBuilder(DataType.TEXT);
        statuses.forEach(builder::appendValue);
        yield builder.build();
      }
      default -> values.get(column.outputIndex()).build();
    };
  }
}
