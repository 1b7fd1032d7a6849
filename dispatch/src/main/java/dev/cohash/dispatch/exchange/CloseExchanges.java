package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.Message;
import java.util.List;

/** Releases generations before their leases end, and cancels their writers and consumers. */
public record CloseExchanges(List<GenerationId> generationIds)
    implements Message, ExchangeCommand {}
