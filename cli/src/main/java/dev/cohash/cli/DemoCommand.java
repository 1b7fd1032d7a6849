package dev.cohash.cli;

import static java.util.Objects.requireNonNull;

import dev.cohash.demo.TemporaryCluster;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.client.TextTable;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = "Shows one query exact, then approximate with most nodes paused.")
final class DemoCommand implements Callable<Integer> {
  private static final ClusterSpec CLUSTER =
      new ClusterSpec(8, ClusterCommand.DEFAULT_PARTITION_COUNT, 3);
  private static final RetailSpec DATA = new RetailSpec(1, 1_000_000, 0);
  private static final int PAUSED_NODE_COUNT = 6;
  private static final String QUERY =
      """
      SELECT category, sum(amount) AS revenue
      FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id)
      WHERE order_date >= DATE '2026-01-01'
      GROUP BY category ORDER BY category""";

  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--keep-running",
      description = "Leaves the cluster up, and prints how to connect.")
  private boolean keepRunning;

  @Override
  public Integer call() throws IOException, SQLException {
    PrintWriter output = commandSpec.commandLine().getOut();
    try (TemporaryCluster temporary = TemporaryCluster.start(null, CLUSTER, output);
        Connection connection = temporary.openConnection()) {
      temporary.loadHistory(new RetailGenerator(DATA), 1);
      temporary.getCluster().awaitReplication(Duration.ofMinutes(2));
      output.printf("%n%s;%n%nWith every node up:%n", QUERY);
      Map<String, String> trueValues = printExactAnswer(runExactQuery(connection, output), output);

      LocalCluster cluster = temporary.getCluster();
      List<String> pausedIds =
          cluster.getProcessIds(ProcessEntry.Role.NODE).subList(0, PAUSED_NODE_COUNT);
      cluster.signalProcesses(LocalCluster.Signal.STOP, pausedIds);
      output.printf("With %d of %d nodes paused:%n", PAUSED_NODE_COUNT, CLUSTER.nodeCount());
      printEstimates(runQuery(connection, output), trueValues, output);
      cluster.signalProcesses(LocalCluster.Signal.CONT, pausedIds);

      if (keepRunning) {
        temporary.detachCluster();
        output.printf(
            "The cluster is running.%n  Connect: psql %s%n  Console: %s%n  Stop:    bin/cohash cluster stop --directory %s%n",
            cluster.getSqlUrls().getFirst(), cluster.getConsoleUrl(), cluster.getDirectory());
      }
    }
    return 0;
  }

  /** The result serves as the true values, so it must be exact on a slow machine too. */
  private static ResultTable runExactQuery(Connection connection, PrintWriter output)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '1min'");
      ResultTable result = runQuery(connection, output);
      statement.execute("RESET ALL");
      return result;
    }
  }

  private static ResultTable runQuery(Connection connection, PrintWriter output)
      throws SQLException {
    long startNanos = System.nanoTime();
    LabeledAnswer answer = LabeledAnswer.runQuery(connection, QUERY);
    output.printf(
        "%s answer from %d of %d partitions, in %d ms%n",
        answer.exact() ? "exact" : "approximate",
        answer.includedPartitionCount(),
        answer.totalPartitionCount(),
        (System.nanoTime() - startNanos) / 1_000_000);
    return answer.table();
  }

  /** Returns the revenue by category. */
  private static Map<String, String> printExactAnswer(ResultTable answer, PrintWriter output) {
    Map<String, String> revenues = new HashMap<>();
    TextTable table = new TextTable("category", "revenue");
    for (int rowIndex = 0; rowIndex < answer.rows().size(); rowIndex++) {
      String category = requireNonNull(answer.getValue(rowIndex, "category"));
      revenues.put(category, requireNonNull(answer.getValue(rowIndex, "revenue")));
      table.addRow(category, formatMoney(revenues.get(category)));
    }
    output.println(table);
    return revenues;
  }

  private static void printEstimates(
      ResultTable answer, Map<String, String> trueValues, PrintWriter output) {
    TextTable table =
        new TextTable(
            "category", "revenue", "revenue_low", "revenue_high", "true value", "in interval");
    for (int rowIndex = 0; rowIndex < answer.rows().size(); rowIndex++) {
      String category = String.valueOf(answer.getValue(rowIndex, "category"));
      String low = answer.getValue(rowIndex, "revenue_low");
      String high = answer.getValue(rowIndex, "revenue_high");
      String trueValue = trueValues.get(category);
      table.addRow(
          category,
          formatMoney(answer.getValue(rowIndex, "revenue")),
          formatMoney(low),
          formatMoney(high),
          formatMoney(trueValue),
          isOrdered(low, trueValue) && isOrdered(trueValue, high) ? "yes" : "no");
    }
    output.println(table);
  }

  private static boolean isOrdered(@Nullable String lower, @Nullable String upper) {
    return lower == null
        || upper == null
        || new BigDecimal(lower).compareTo(new BigDecimal(upper)) <= 0;
  }

  private static String formatMoney(@Nullable String value) {
    return value == null ? "" : String.format(Locale.ROOT, "%,.2f", new BigDecimal(value));
  }
}
