package dev.cohash.coordinator;

import com.google.common.io.Closer;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.console.ConsoleServer;
import dev.cohash.console.ConsoleWarmUp;
import dev.cohash.coordinator.monitoring.CoordinatorPoller;
import dev.cohash.coordinator.monitoring.Monitoring;
import dev.cohash.coordinator.query.RetentionCheck;
import dev.cohash.coordinator.role.RoleLookup;
import dev.cohash.coordinator.role.SavedQueries;
import dev.cohash.coordinator.session.Session;
import dev.cohash.coordinator.session.SessionRegistry;
import dev.cohash.coordinator.session.SessionServices;
import dev.cohash.dispatch.coordinator.HealthMonitor;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.dispatch.protocol.WarmUpRequest;
import dev.cohash.dispatch.protocol.WarmUpRequest.Workload;
import dev.cohash.load.LoadService;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.pgwire.Client;
import dev.cohash.pgwire.ClientMemory;
import dev.cohash.pgwire.ClientSession;
import dev.cohash.pgwire.LoginThrottle;
import dev.cohash.pgwire.PgServer;
import dev.cohash.pgwire.ScramVerifier;
import dev.cohash.pgwire.SessionFactory;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.storage.spill.SpillStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A running coordinator: a member of the Raft group that also serves queries and loads. */
public final class Coordinator implements AutoCloseable {
  private static final int MAX_SESSION_COUNT = 2000;

  private final Closer closer;
  private final PgServer server;
  private final ConsoleServer console;

  private Coordinator(Closer closer, PgServer server, ConsoleServer console) {
    this.closer = closer;
    this.server = server;
    this.console = console;
  }

  /** Returns once clients can connect. Queries fail with 57P03 until the nodes have registered. */
  public static Coordinator start(CoordinatorConfig config) throws IOException {
    Closer closer = Closer.create();
    try {
      SessionServices services =
          startServices(config.metadata(), config.location(), config.security(), closer);
      // The warm-up has no TLS, so it does not use the real password.
      String warmUpPassword = UUID.randomUUID().toString();
      SavedQueries savedQueries = new SavedQueries(services.metadata());
      ConsoleWarmUp.sendRequests(
          new Sessions(services, warmUpPassword),
          savedQueries,
          CoordinatorConfig.ADMIN_USER,
          warmUpPassword);
      SessionFactory sessions = new Sessions(services, config.adminPassword());
      PgServer server =
          PgServer.start(config.sqlAddress(), sessions, config.clientTls(), MAX_SESSION_COUNT);
      closer.register(server::close);
      ConsoleServer console =
          ConsoleServer.start(
              config.httpAddress(),
              config.clientTls(),
              sessions,
              savedQueries,
              services.monitoring().getRegistry(),
              () -> !services.metadata().getLastKnownState().placement().partitions().isEmpty());
      closer.register(console::close);
      return new Coordinator(closer, server, console);
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }

  public int getSqlPort() {
    return server.getPort();
  }

  public int getHttpPort() {
    return console.getPort();
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  private static SessionServices startServices(
      MetadataConfig config, Location location, ChannelSecurity security, Closer closer)
      throws IOException {
    NettyTransport transport =
        new NettyTransport(config.coordinatorAddresses().get(config.coordinatorIndex()), security);
    closer.register(transport::close);
    MetadataService metadata = MetadataService.start(config, transport);
    closer.register(metadata::close);
    HealthMonitor health = new HealthMonitor(transport);
    health.startHeartbeats(metadata::getLastKnownState);
    QueryDispatcher dispatcher = new QueryDispatcher(transport, health);
    LoadService loader =
        new LoadService(
            metadata, transport, dispatcher, health::isUp, config.dataDirectory().resolve("spool"));
    closer.register(loader::close);
    Monitoring monitoring =
        new Monitoring(
            metadata,
            new CoordinatorPoller(
                transport,
                metadata::listCoordinators,
                location,
                metadata::isConsensusRunning,
                metadata::getUnconfirmedTime),
            transport,
            transport.getTraffic(),
            config.dataDirectory().resolve("query-log"));
    closer.register(monitoring::close);
    Workload workload = QueryWarmUp.runQueries(config.dataDirectory().resolve("warm-up"));
    transport.registerRequestHandler(
        WarmUpRequest.class, _ -> CompletableFuture.completedFuture(workload));
    return new SessionServices(
        metadata,
        dispatcher,
        new RetentionCheck(transport),
        loader,
        monitoring,
        SpillStore.openStore(config.dataDirectory().resolve("spill")),
        new SessionRegistry(
            transport,
            metadata.getCoordinatorAddresses(),
            config.coordinatorIndex(),
            MAX_SESSION_COUNT));
  }

  private record Sessions(
      SessionServices services,
      ScramVerifier adminVerifier,
      LoginThrottle loginThrottle,
      ClientMemory clientMemory)
      implements SessionFactory {
    Sessions(SessionServices services, String adminPassword) {
      this(
          services,
          ScramVerifier.fromPassword(adminPassword),
          new LoginThrottle(),
          new ClientMemory(MemoryPool.getProcessPool()));
    }

    @Override
    public Optional<ScramVerifier> findVerifier(String user, Map<String, String> settings) {
      return user.equals(CoordinatorConfig.ADMIN_USER)
          ? Optional.of(adminVerifier)
          : RoleLookup.findRole(services.metadata(), user, settings)
              .map(Role::passwordVerifier)
              .map(ScramVerifier::parseText);
    }

    @Override
    public long authorizeLogin(String user) {
      Authorizer authorizer = new Authorizer(services.metadata().getLastKnownState().catalog());
      return RoleLookup.authorizeLogin(authorizer, user).id();
    }

    @Override
    public Duration getDeadline(String user, Map<String, String> settings) {
      return RoleLookup.getDeadline(services.metadata(), user, settings);
    }

    @Override
    public LoginThrottle getLoginThrottle() {
      return loginThrottle;
    }

    @Override
    public ClientMemory getClientMemory() {
      return clientMemory;
    }

    @Override
    public ClientSession openSession(Map<String, String> startupParameters, Client client) {
      return new Session(services, startupParameters, client);
    }

    @Override
    public void cancelStatement(long cancelKey) {
      services.sessions().cancelStatement(cancelKey);
    }
  }
}
