package dev.cohash.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.pgwire.Client;
import dev.cohash.pgwire.ClientMemory;
import dev.cohash.pgwire.ClientSession;
import dev.cohash.pgwire.ClientStatement;
import dev.cohash.pgwire.SessionFactory;
import dev.cohash.pgwire.StatementResult;
import java.net.InetAddress;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptRunnerTest {
  @ParameterizedTest
  @CsvSource({"TRANSACTION_RESOLUTION_UNKNOWN, UNKNOWN", "SERIALIZATION_FAILURE, ROLLED_BACK"})
  void reportsTheOutcomeOfAFailedCommit(SqlState commitError, WriteTracker.Status expectedStatus) {
    SessionFactory sessions =
        Reflection.newProxy(
            SessionFactory.class,
            (_, _, arguments) -> createSession((Client) arguments[1], commitError));
    try (ClientMemory.Account memory =
            new ClientMemory(new MemoryPool(1 << 20)).openAccount("maria", _ -> {});
        ScriptRunner runner =
            new ScriptRunner(
                sessions,
                Map.of(),
                InetAddress.getLoopbackAddress(),
                memory,
                new ResultEncoder(1, false, memory),
                0)) {
      ScriptResult result = runner.runScript("INSERT", List.of(), Set.of(), null);

      assertThat(result.results().getFirst().writeStatus()).isEqualTo(expectedStatus);
      assertThat(result.unresolvedBatchId())
          .isEqualTo(expectedStatus == WriteTracker.Status.UNKNOWN ? "orders-1" : null);
      assertThat(result.writes().mayHaveCommitted())
          .isEqualTo(expectedStatus == WriteTracker.Status.UNKNOWN);
    }
  }

  /**
   * Returns a session of one INSERT under a batch id, whose commit fails with {@code commitError}.
   * Its abort and its closing fail too.
   */
  private static ClientSession createSession(Client client, SqlState commitError) {
    ClientStatement insert =
        Reflection.newProxy(
            ClientStatement.class,
            (_, method, _) -> {
              if (!method.getName().equals("execute")) {
                return List.of();
              }
              client.writeListener().recordWrite();
              return new StatementResult.Command("INSERT 0 1");
            });
    return Reflection.newProxy(
        ClientSession.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "parseStatements" -> List.of(insert);
              case "getTimeZone" -> ZoneOffset.UTC;
              case "getTransactionStatus" -> ClientSession.TransactionStatus.IDLE;
              case "commitImplicitTransaction" -> {
                client.writeListener().beginCommit("orders-1");
                throw new SqlException(commitError, "failed");
              }
              case "abortTransaction" -> {
                client.writeListener().recordTransactionEnd();
                throw new IllegalStateException("the abort failed");
              }
              case "close" -> throw new IllegalStateException("the closing failed");
              default -> null;
            });
  }
}
