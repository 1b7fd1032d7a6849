package dev.cohash.node;

import com.google.common.io.Closer;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.dispatch.exchange.ExchangeEndpoint;
import dev.cohash.dispatch.fault.PauseInjection;
import dev.cohash.dispatch.node.QueryService;
import dev.cohash.node.backup.MaintenanceService;
import dev.cohash.node.load.KeyLookupService;
import dev.cohash.node.load.StagingService;
import dev.cohash.node.load.WriteService;
import dev.cohash.node.query.EngineBackend;
import dev.cohash.node.query.NodeWarmUp;
import dev.cohash.node.query.RangeService;
import dev.cohash.node.replication.ReplicationService;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.spill.SpillStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/** The services of a data node process. All of its threads are daemon threads. */
public final class DataNode implements AutoCloseable {

  private final Closer resources;

  private DataNode(Closer resources) {
    this.resources = resources;
  }

  /** Opens the store and starts listening. Registration continues in the background. */
  public static DataNode start(NodeConfig config) {
    Closer resources = Closer.create();
    try {
      startServices(config, resources);
      return new DataNode(resources);
    } catch (RuntimeException exception) {
      closeResources(resources);
      throw exception;
    }
  }

  private static void startServices(NodeConfig config, Closer resources) {
    ReplicaStore store = ReplicaStore.open(config.dataDirectory());
    resources.register(store::close);
    Transport transport = openTransport(config);
    CompletableFuture<Void> readiness = new CompletableFuture<>();
    ReplicationService replication =
        ReplicationService.start(
            config.id(),
            config.location(),
            config.coordinators(),
            config.dataDirectory(),
            transport,
            store,
            readiness);
    resources.register(replication::close);
    StagingService staging =
        StagingService.registerHandler(transport, config.id(), store, replication::isRegistered);
    resources.register(
        new MaintenanceService(transport, config.id(), store, replication, staging)::close);
    SpillStore spillStore = SpillStore.openStore(config.dataDirectory().resolve("spill"));
    MetricsService.registerHandler(transport, config.dataDirectory(), spillStore);
    KeyLookupService.registerHandler(transport, store, replication::awaitVersion);
    SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    int coreCount = Runtime.getRuntime().availableProcessors();
    ExecutorService exchangeWorkers =
        Executors.newFixedThreadPool(
            coreCount, Thread.ofPlatform().name("exchange-", 0).daemon().factory());
    resources.register(exchangeWorkers::shutdown);
    ExchangeEndpoint exchanges =
        new ExchangeEndpoint(
            config.id(),
            transport,
            exchangeWorkers,
            MemoryPool.getProcessPool(),
            spillStore::openSpace,
            coreCount,
            random.split());
    EngineBackend backend =
        new EngineBackend(
            store,
            replication::awaitVersion,
            exchanges,
            new WriteService(config.id(), transport, store, staging));
    resources.register(backend::close);
    resources.register(transport::close);
    QueryService queries = new QueryService(transport, backend, random, config.faultInjection());
    new RangeService(transport, exchanges, queries, backend, random);
    if (config.faultInjection()) {
      transport.registerBlockingHandler(PauseInjection.class, ProcessPauser::pauseProcess);
    }
    // Last, so that it is closed first: its thread sends on the transport.
    NodeWarmUp warmUp =
        new NodeWarmUp(
            transport,
            config.security(),
            config.coordinators(),
            config.dataDirectory().resolve("warm-up"));
    resources.register(warmUp::close);
    var _ = warmUp.getCompletion().thenAccept(readiness::complete);
  }

  private static Transport openTransport(NodeConfig config) {
    OptionalInt previousPort =
        config.address().port() == 0
            ? ReplicationService.findPreviousPort(config.dataDirectory(), config.coordinators())
            : OptionalInt.empty();
    if (previousPort.isPresent()) {
      try {
        return new NettyTransport(
            new Address(config.address().host(), previousPort.getAsInt()), config.security());
      } catch (SqlException exception) {
        LoggerFactory.getLogger(DataNode.class)
            .warn(
                "Only coordinators at their new addresses can reach this node: {}",
                exception.getMessage());
      }
    }
    return new NettyTransport(config.address(), config.security());
  }

  @Override
  public void close() {
    closeResources(resources);
  }

  private static void closeResources(Closer resources) {
    try {
      resources.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
