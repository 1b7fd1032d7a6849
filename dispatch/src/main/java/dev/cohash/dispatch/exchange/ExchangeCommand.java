package dev.cohash.dispatch.exchange;

/** An idempotent message from a coordinator to every node of a shuffle. */
public sealed interface ExchangeCommand
    permits OpenExchange, RenewExchanges, CommitExchange, CloseExchanges {}
