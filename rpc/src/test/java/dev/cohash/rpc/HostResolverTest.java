package dev.cohash.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostResolverTest {
  /** More than the 256 carriers of virtual threads. */
  private static final int SILENT_NAME_COUNT = 300;

  @Test
  void silentNamesOccupyNoVirtualThreadAndDelayNoOtherName() {
    CompletableFuture<Void> timeout = new CompletableFuture<>();
    AtomicBoolean hasUsedVirtualThread = new AtomicBoolean();
    HostResolver resolver =
        new HostResolver(
            address -> {
              hasUsedVirtualThread.compareAndSet(false, Thread.currentThread().isVirtual());
              if (address.host().startsWith("silent")) {
                timeout.join();
              }
              return InetSocketAddress.createUnresolved(address.host(), address.port());
            });
    List<CompletableFuture<InetSocketAddress>> silent =
        IntStream.range(0, SILENT_NAME_COUNT)
            .mapToObj(index -> resolver.resolveAddress(new Address("silent" + index, 1)))
            .toList();

    assertThat(resolver.resolveAddress(new Address("coordinator", 7)).join().getPort())
        .isEqualTo(7);
    assertThat(resolver.resolveAddress(Address.createLoopback(7)))
        .isCompletedWithValueMatching(resolved -> resolved.getAddress().isLoopbackAddress());
    assertThat(silent).noneMatch(CompletableFuture::isDone);
    timeout.complete(null);
    silent.forEach(CompletableFuture::join);
    assertThat(hasUsedVirtualThread).isFalse();
  }
}
