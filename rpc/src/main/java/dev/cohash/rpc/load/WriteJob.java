package dev.cohash.rpc.load;

import dev.cohash.rpc.Address;

/**
 * The part of a task that makes it a write. Each execution of the task is a <em>writer</em>, which
 * handles whole partitions and returns a {@link WriteReceipt}. What a writer has staged or returned
 * counts exactly if the query tree accepts that receipt.
 *
 * @param id random; identifies the job in the messages that its writers send to {@code coordinator}
 */
public record WriteJob(long id, Address coordinator, WriteTask task) {}
