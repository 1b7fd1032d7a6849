package dev.cohash.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.cohash.common.memory.MemoryCache.Entry;
import dev.cohash.common.memory.MemoryCache.Priority;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MemoryCacheTest {
  private long timeNanos;
  private final Object owner = new Object();
  private final MemoryPool pool =
      new MemoryPool(
          1000,
          new Ticker() {
            @Override
            public long read() {
              return timeNanos++;
            }
          });

  @Test
  void reservationEvictsLowPriorityAndThenLeastRecentlyUsedEntries() {
    Entry<String> recent = addEntry("recent", Priority.HIGH, 100);
    Entry<String> old = addEntry("old", Priority.HIGH, 100);
    Entry<String> optional = addEntry("optional", Priority.LOW, 100);
    assertThat(recent.findValue()).isEqualTo("recent");
    assertThat(pool.getAvailableBytes()).isEqualTo(1000);

    MemoryAccount query = pool.openAccount();
    assertThat(query.tryReserveBytes(800)).isTrue();
    assertThat(optional.findValue()).isNull();
    assertThat(query.tryReserveBytes(1)).isTrue();
    assertThat(old.findValue()).isNull();
    assertThat(recent.findValue()).isEqualTo("recent");
    assertThat(pool.getCache().getCachedBytes()).isEqualTo(100);
  }

  @Test
  void entryEvictsOnlyIdleEntriesAndThoseOfLowerPriority() {
    Entry<String> optional = addEntry("optional", Priority.LOW, 250);
    Entry<String> first = addEntry("first", Priority.HIGH, 250);
    assertThat(getEntry("other", Priority.LOW).tryReserveBytes(1)).isFalse();
    assertThat(getEntry("second", Priority.HIGH).tryReserveBytes(251)).isFalse();
    assertThat(optional.findValue()).isNotNull();

    Entry<String> second = addEntry("second", Priority.HIGH, 250);
    assertThat(optional.findValue()).isNull();
    timeNanos += Duration.ofSeconds(3).toNanos();
    assertThat(second.findValue()).isNotNull();
    assertThat(getEntry("third", Priority.HIGH).tryReserveBytes(250)).isTrue();
    assertThat(first.findValue()).isNull();
    assertThat(second.findValue()).isNotNull();
  }

  @Test
  void evictedEntryIsReplacedAndChargesNothing() {
    Entry<String> entry = addEntry("key", Priority.HIGH, 100);
    assertThat(getEntry("key", Priority.HIGH)).isSameAs(entry);
    entry.evictValue();
    assertThat(entry.tryReserveBytes(1)).isFalse();
    assertThat(getEntry("key", Priority.HIGH).findValue()).isEqualTo("key");
    assertThat(pool.getCache().getCachedBytes()).isZero();
  }

  private Entry<String> getEntry(String key, Priority priority) {
    return pool.getCache().getEntry(owner, key, priority, _ -> key);
  }

  private Entry<String> addEntry(String key, Priority priority, long byteCount) {
    Entry<String> entry = getEntry(key, priority);
    assertThat(entry.tryReserveBytes(byteCount)).isTrue();
    return entry;
  }
}
