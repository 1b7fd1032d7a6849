package dev.cohash.load.context;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.dispatch.coordinator.WriteRequest;
import dev.cohash.dispatch.coordinator.WriteSink;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.OfferRows;
import dev.cohash.rpc.load.OpenPartition;
import dev.cohash.rpc.load.WriteJob;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.rpc.load.WriterStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Submits a coordinator's writes, and routes the messages of their writers. Thread-safe. */
public final class WriteEndpoint {
  /** Serves the writers of a table sink. Its methods run on virtual threads, and may block. */
  public interface WriterServer {
    OpenPartition.Grant openPartition(OpenPartition request);

    OfferRows.Response fetchRows(OfferRows offer);
  }

  private final Transport transport;
  private final QueryDispatcher dispatcher;
  private final Map<Long, Consumer<WriterStatus>> statusListeners = new ConcurrentHashMap<>();
  private final Map<Long, WriterServer> servers = new ConcurrentHashMap<>();

  /** Creates the only endpoint on {@code transport}. */
  public WriteEndpoint(Transport transport, QueryDispatcher dispatcher) {
    this.transport = transport;
    this.dispatcher = dispatcher;
    transport.registerMessageHandler(
        WriterStatus.class,
        (_, status) -> statusListeners.getOrDefault(status.jobId(), _ -> {}).accept(status));
    transport.registerBlockingHandler(
        OpenPartition.class, request -> getServer(request.jobId()).openPartition(request));
    transport.registerBlockingHandler(
        OfferRows.class, offer -> getServer(offer.jobId()).fetchRows(offer));
  }

  public WriteJob createJob(WriteTask task) {
    return new WriteJob(ThreadLocalRandom.current().nextLong(), transport.getLocalAddress(), task);
  }

  /**
   * See {@link QueryDispatcher#submitWrite}.
   *
   * @param statusListener runs on the event loop
   * @param server null unless the task is a table sink
   */
  public CompletableFuture<?> submitWrite(
      WriteRequest request,
      WriteSink sink,
      Consumer<WriterStatus> statusListener,
      @Nullable WriterServer server) {
    long jobId = request.job().id();
    statusListeners.put(jobId, statusListener);
    if (server != null) {
      servers.put(jobId, server);
    }
    CompletableFuture<?> result = dispatcher.submitWrite(request, sink);
    var _ =
        result.whenComplete(
            (_, _) -> {
              statusListeners.remove(jobId);
              servers.remove(jobId);
            });
    return result;
  }

  /** Returns the error of a writer whose job has ended. */
  public static SqlException createEndedError(long jobId) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "write job %d has ended".formatted(jobId));
  }

  private WriterServer getServer(long jobId) {
    WriterServer server = servers.get(jobId);
    if (server == null) {
      throw createEndedError(jobId);
    }
    return server;
  }
}
