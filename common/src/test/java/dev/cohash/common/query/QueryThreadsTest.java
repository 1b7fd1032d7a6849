package dev.cohash.common.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryThreadsTest {
  @Test
  void taskDoesNotOccupyACarrierThread() {
    Thread thread = QueryThreads.forkTask(Thread::currentThread).join();
    assertThat(thread).isNotSameAs(Thread.currentThread());
    assertThat(thread.isVirtual()).isFalse();
  }

  @Test
  void taskPastTheLimitRunsOnTheCallingThread() {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> blockedTasks =
        Stream.generate(() -> QueryThreads.forkTask(release::join))
            .limit(QueryThreads.MAX_FORKED_TASK_COUNT)
            .toList();
    Thread thread = QueryThreads.forkTask(Thread::currentThread).join();
    release.complete(true);
    blockedTasks.forEach(CompletableFuture::join);

    assertThat(thread).isSameAs(Thread.currentThread());
    assertThat(QueryThreads.forkTask(Thread::currentThread).join())
        .isNotSameAs(Thread.currentThread());
  }
}
