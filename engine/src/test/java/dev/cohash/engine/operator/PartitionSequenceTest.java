package dev.cohash.engine.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import dev.cohash.storage.PartitionSnapshot;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionSequenceTest {
  private final List<PartitionSnapshot> partitions =
      IntStream.range(0, 5).mapToObj(PartitionSnapshot::createEmpty).toList();
  private final AtomicBoolean shouldStop = new AtomicBoolean();
  private final PartitionSequence sequence = new PartitionSequence(partitions, shouldStop::get);

  @Test
  void everyIteratorReturnsTheCoveredPrefix() {
    Iterator<PartitionSnapshot> first = sequence.iterator();
    first.next();
    first.next();
    shouldStop.set(true);
    assertThat(ImmutableList.copyOf(sequence)).isEqualTo(partitions.subList(0, 2));
    shouldStop.set(false);
    assertThat(first.hasNext()).isFalse();
    assertThat(sequence.getCoveredCount()).isEqualTo(2);
  }

  @Test
  void startsTheFirstPartitionInAnyCase() {
    shouldStop.set(true);
    assertThat(ImmutableList.copyOf(sequence)).containsExactly(partitions.getFirst());
    assertThat(sequence.getCoveredCount()).isOne();
  }

  @Test
  void planThatStopsByItselfCoversAllPartitions() {
    sequence.iterator().next();
    shouldStop.set(true);
    assertThat(sequence.getCoveredCount()).isEqualTo(partitions.size());
  }
}
