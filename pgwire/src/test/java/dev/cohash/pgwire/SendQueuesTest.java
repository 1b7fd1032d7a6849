package dev.cohash.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class SendQueuesTest {
  @Test
  void findsTheBytesThatAClientHasNotTaken() throws IOException {
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel _ = SocketChannel.open(listener.getLocalAddress());
        SocketChannel server = listener.accept()) {
      server.configureBlocking(false);
      long writtenBytes = server.write(ByteBuffer.allocate(32 << 20));

      // The kernel's listing can skip an entry while other sockets open and close.
      Long byteCount = null;
      while (byteCount == null && !Thread.currentThread().isInterrupted()) {
        byteCount = SendQueues.readQueues().findByteCount(server.socket());
      }

      assertThat(byteCount).isBetween(1L, writtenBytes);
    }
  }
}
