package dev.cohash.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Two ends on a simulated clock, and a firewall that forgets a flow after 15 s of silence. */
class IdleConnectionTest {
  private static final int FIREWALL_TIMEOUT_SECONDS = 15;

  private final List<Frame> receivedFrames = new ArrayList<>();
  private final EmbeddedChannel client = openChannel();
  private final EmbeddedChannel server = openChannel();
  private int silentSeconds;
  private int frameCount;

  @Test
  void idleConnectionOutlastsTheFirewallTimeout() {
    runFor(600);

    assertThat(silentSeconds).isLessThan(FIREWALL_TIMEOUT_SECONDS);
    assertThat(List.of(client, server)).allMatch(EmbeddedChannel::isOpen);
    assertThat(receivedFrames).isEmpty();
    assertThat(frameCount).isBetween(40, 240);
  }

  @Test
  void droppedConnectionClosesBeforeItsNextUse() {
    runFor(60);
    silentSeconds = FIREWALL_TIMEOUT_SECONDS;
    runFor(30);

    assertThat(List.of(client, server)).noneMatch(EmbeddedChannel::isOpen);
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    new Connection(channel, new BufferBudget(1 << 30), (_, frame) -> receivedFrames.add(frame))
        .setRoute(new Connection.Route(Address.createLoopback(1), false));
    channel.pipeline().fireChannelActive();
    return channel;
  }

  private void runFor(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      silentSeconds++;
      for (EmbeddedChannel channel : List.of(client, server)) {
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runPendingTasks();
      }
      forwardFrames(client, server);
      forwardFrames(server, client);
    }
  }

  private void forwardFrames(EmbeddedChannel source, EmbeddedChannel destination) {
    for (ByteBuf bytes; (bytes = source.readOutbound()) != null; ) {
      frameCount++;
      if (silentSeconds < FIREWALL_TIMEOUT_SECONDS) {
        silentSeconds = 0;
        destination.writeInbound(bytes);
      } else {
        bytes.release();
      }
    }
  }
}
