package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import java.net.InetAddress;
import java.util.function.Consumer;

/**
 * What a session can do with its connection.
 *
 * @param noticeListener to be called only on the thread that is executing a statement
 * @param labelListener likewise; gets the label of each answer, whatever {@code
 *     client_min_messages}
 * @param disconnector ends the connection for the given reason; any thread may call it
 * @param hasLabelField whether the protocol reports the label of an answer beside its columns
 */
public record Client(
    InetAddress address,
    Consumer<Notice> noticeListener,
    Consumer<Notice> labelListener,
    Consumer<SqlException> disconnector,
    ClientMemory.Account memory,
    WriteListener writeListener,
    boolean hasLabelField) {}
