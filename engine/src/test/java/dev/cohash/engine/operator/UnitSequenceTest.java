package dev.cohash.engine.operator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnitSequenceTest {
  private final List<PartitionSnapshot> partitions =
      IntStream.range(0, 5).mapToObj(PartitionSnapshot::createEmpty).toList();
  private final UnitSource source = UnitSource.readWholePartitions(partitions);
  private final UnitSequence sequence = new UnitSequence(source);

  @Test
  void takesUnitsOnlyWhenNeededAndRepeatsThem() {
    Unit second = sequence.getUnit(1);
    assertThat(requireNonNull(second).getPartition()).isSameAs(partitions.get(1));
    assertThat(sequence.getUnit(1)).isSameAs(second);
    assertThat(source.nextUnit()).isSameAs(partitions.get(2));
  }

  @Test
  void planThatStopsEarlyCoversTheRemainingUnits() {
    sequence.getUnit(0);
    sequence.completeUnits();
    assertThat(source.nextUnit()).isNull();
    assertThat(sequence.getUnit(5)).isNull();
  }
}
