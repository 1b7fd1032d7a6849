package dev.cohash.bench.peak;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench check} command. It exits with 1 if a promise was broken. */
@Command(
    name = "check",
    description =
        "Checks the answers that \"bench --record\" saved against DuckDB, without a cluster.")
public final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec commandSpec;

  @Parameters(paramLabel = "FILE")
  private Path recordFile;

  @Option(names = "--directory", paramLabel = "DIRECTORY", description = "For DuckDB's data.")
  private Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--query-log",
      paramLabel = "FILE",
      description = "Receives a CSV line per query.")
  private @Nullable Path queryLogFile;

  @Option(
      names = "--answers-per-query",
      paramLabel = "COUNT",
      description =
          "Checks and reports only the first COUNT exact and the first COUNT other answers of each query of the mix.")
  private int maxAnswerCount = Integer.MAX_VALUE;

  @Override
  public Integer call() throws IOException, SQLException {
    RecordedRun run = RecordedRun.readFile(recordFile);
    Multiset<List<Object>> answerCounts = HashMultiset.create();
    List<QueryRecord> selected = new ArrayList<>();
    for (QueryRecord query : run.queries()) {
      if (answerCounts.add(List.of(query.queryName(), query.isExact()), 1) < maxAnswerCount) {
        selected.add(query);
      }
    }
    try (Reference reference = new DuckDbReference(scratchDirectory, run)) {
      return new PeakReport(
              run, new RunChecker(reference, run.healthyArrivalNanos(), 100).checkAnswers(selected))
          .printReport(commandSpec.commandLine().getOut(), queryLogFile);
    }
  }
}
