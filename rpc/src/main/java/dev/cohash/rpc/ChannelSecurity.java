package dev.cohash.rpc;

import io.netty.channel.Channel;

/** Installs the handlers, such as TLS, that precede framing on each connection. */
public interface ChannelSecurity {
  /** No encryption and no authentication: for tests only. No command offers it. */
  ChannelSecurity PLAINTEXT = (_, _) -> {};

  void secureChannel(Channel channel, boolean isClient);
}
