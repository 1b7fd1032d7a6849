package dev.cohash.system.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.cohash.system.TestCluster;
import dev.cohash.system.sql.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the lifetimes of statements, portals and transactions with PostgreSQL's: the replies to
 * each sequence of messages, and the rows that it commits. {@code
 * system-tests/write-expected-results} records the expected replies, and compares random sequences.
 */
class MessageSequenceTest {
  private static final Path SEQUENCE_FILE = Path.of("src/test/resources/message-sequences.txt");
  private static final String REPLY_PREFIX = "\n-> ";
  private static final List<String> RANDOM_STATEMENTS =
      List.of(
          "INSERT",
          "INSERT",
          "INSERT",
          "BEGIN",
          "BEGIN",
          "COMMIT",
          "ROLLBACK",
          "VALUES (1), (2)",
          "VALUES (1), (2)",
          "SHOW TimeZone",
          "SET TimeZone = 'Asia/Tokyo'",
          "",
          "SELEC",
          "SELECT 1 / (n - 1) FROM generate_series(1, 2) n",
          "SAVEPOINT a",
          "RELEASE a",
          "ROLLBACK TO a",
          "DEALLOCATE s",
          "DEALLOCATE ALL",
          "DISCARD ALL");

  private static final List<String> CURSOR_STATEMENTS =
      List.of(
          "DECLARE c SCROLL CURSOR FOR VALUES (1), (2)",
          "DECLARE c SCROLL CURSOR WITH HOLD FOR VALUES (1), (2)",
          "MOVE c",
          "MOVE c",
          "CLOSE c",
          "INSERT",
          "BEGIN",
          "COMMIT",
          "ROLLBACK",
          "SAVEPOINT a",
          "ROLLBACK TO a",
          "SELEC");

  private static TestCluster cluster;
  private static int nextSequenceId;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, GeneralSecurityException {
    cluster = TestCluster.start(directory, 2, 2);
    createTable(cluster.getSqlUrl());
  }

  private static void createTable(String url) throws IOException, GeneralSecurityException {
    try (WireClient client = new WireClient(url)) {
      client.runQuery(
          "DROP TABLE IF EXISTS written; CREATE TABLE written (sequence_id integer, n integer)");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  static List<String> readRecords() throws IOException {
    return Splitter.on("\n\n").trimResults().splitToList(Files.readString(SEQUENCE_FILE));
  }

  @ParameterizedTest
  @MethodSource("readRecords")
  void repliesAsPostgresDid(String record) throws IOException, GeneralSecurityException {
    assertThat(runRecord(cluster.getSqlUrl(), record, nextSequenceId++)).isEqualTo(record);
  }

  /**
   * {@code endMessageType} is Sync or Flush, after which a client knows that the portal is open.
   */
  @ParameterizedTest
  @ValueSource(strings = {"S", "H"})
  void openPortalIgnoresCommitOfAnotherSession(String endMessageType)
      throws IOException, GeneralSecurityException {
    int sequenceId = nextSequenceId++;
    try (WireClient reader = new WireClient(cluster.getSqlUrl());
        WireClient writer = new WireClient(cluster.getSqlUrl())) {
      writer.runQuery("INSERT INTO written VALUES (%d, 1)".formatted(sequenceId));
      reader.runQuery("SET cohash.answer_mode = exact; SET cohash.deadline = '2min'; BEGIN");
      sendMessage(reader, "Parse s SELECT n FROM written WHERE sequence_id = " + sequenceId);
      sendMessage(reader, "Bind p s");
      reader.sendMessage(endMessageType);
      assertThat(List.of(reader.readDescription(), reader.readDescription()))
          .containsExactly("parsed", "bound");
      assertThat(writer.runQuery("INSERT INTO written VALUES (%d, 2)".formatted(sequenceId)))
          .contains("INSERT 0 1");
      sendMessage(reader, "Execute p 0");
      reader.sendMessage("S");
      if (endMessageType.equals("S")) {
        reader.readUntilReady();
      }
      assertThat(reader.readUntilReady()).contains("row 1", "SELECT 1");
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "sql.writeExpectedResults", matches = "true")
  void writeExpectedReplies() throws IOException, GeneralSecurityException {
    List<String> records = new ArrayList<>();
    try (PostgresServer postgres = new PostgresServer()) {
      createTable(postgres.getSqlUrl());
      for (String record : readRecords()) {
        records.add(runRecord(postgres.getSqlUrl(), record, nextSequenceId++));
      }
    }
    Files.writeString(SEQUENCE_FILE, String.join("\n\n", records) + "\n");
  }

  @Test
  @EnabledIfSystemProperty(named = "sql.writeExpectedResults", matches = "true")
  void repliesToRandomSequencesAsPostgresDoes() throws IOException, GeneralSecurityException {
    try (PostgresServer postgres = new PostgresServer()) {
      createTable(postgres.getSqlUrl());
      compareRandomSequences(postgres.getSqlUrl(), RANDOM_STATEMENTS, "-");
      // PostgreSQL 15 may drop the connection at an Execute of the unnamed portal of a failed
      // Query.
      compareRandomSequences(postgres.getSqlUrl(), CURSOR_STATEMENTS, "q");
    }
  }

  private void compareRandomSequences(
      String postgresUrl, List<String> statements, String portalName)
      throws IOException, GeneralSecurityException {
    List<String> differences = new ArrayList<>();
    for (int seed = 0; seed < Integer.getInteger("sequence.count", 2000); seed++) {
      String record = generateSequence(new Random(seed), statements, portalName);
      int sequenceId = nextSequenceId++;
      String actual = runRecord(cluster.getSqlUrl(), record, sequenceId);
      String expected = runRecord(postgresUrl, record, sequenceId);
      // Cohash refuses a rollback to a savepoint between two writes.
      if (!normalizeErrors(actual).equals(normalizeErrors(expected))
          && !actual.contains("error 0A000")) {
        differences.add(expected + actual.substring(record.length()) + " (Cohash)\n");
      }
    }
    differences.sort(Comparator.comparingInt(String::length));
    assertThat(differences.stream().limit(10)).as("%d differences", differences.size()).isEmpty();
  }

  /**
   * Removes two differences that change no outcome. PostgreSQL describes the columns of a query
   * before it fails, and keeps the unusable portal of a failed Query, which has other errors than
   * an absent one.
   */
  private static String normalizeErrors(String record) {
    return record
        .replace("columns, error 22012", "error 22012")
        .replaceAll("error (55000|25P02|34000|3B001), ready E", "error, ready E");
  }

  private static String generateSequence(
      Random random, List<String> statements, String portalName) {
    List<String> messages = new ArrayList<>();
    if (random.nextBoolean()) {
      messages.add("Query BEGIN");
    }
    for (int count = random.nextInt(2, 9); count > 0; count--) {
      String sql = statements.get(random.nextInt(statements.size()));
      String statement = random.nextBoolean() ? "-" : "s";
      String portal = random.nextBoolean() ? portalName : "p";
      String parse = "Parse %s %s".formatted(statement, sql);
      String bind = "Bind %s %s".formatted(portal, statement);
      String execute = "Execute %s %d".formatted(portal, random.nextInt(3));
      messages.addAll(
          switch (random.nextInt(12)) {
            case 0, 1 -> List.of("Query " + sql);
            case 2 ->
                List.of(
                    "Query %s; %s"
                        .formatted(statements.get(random.nextInt(statements.size())), sql));
            case 3, 4 -> List.of(parse, bind, execute);
            case 5, 6 -> List.of(parse, bind);
            case 7 -> List.of(bind, execute);
            case 8 -> List.of(execute);
            case 9 ->
                List.of(
                    (random.nextBoolean() ? "Describe " : "Close ")
                        + (random.nextBoolean() ? "S " + statement : "P p"));
            default -> List.of("Sync");
          });
    }
    return String.join(" | ", messages);
  }

  /** Returns {@code record} with the replies of the server at {@code url} as its last line. */
  private static String runRecord(String url, String record, int sequenceId)
      throws IOException, GeneralSecurityException {
    String request = Splitter.on(REPLY_PREFIX).splitToList(record).getFirst();
    List<String> replies = new ArrayList<>();
    try (WireClient client = new WireClient(url)) {
      int rowNumber = 0;
      for (String message :
          Splitter.on('|').trimResults().split(request.lines().toList().getLast())) {
        sendMessage(
            client,
            message.replace(
                "INSERT",
                "INSERT INTO written VALUES (%d, %d)".formatted(sequenceId, ++rowNumber)));
      }
      client.sendMessage("S");
      // Its tag, which no sequence contains, marks the end of the replies.
      client.sendMessage("Q", "ROLLBACK; RESET ALL");
      while (!replies.contains("RESET")) {
        replies.add(client.readDescription());
      }
      replies.subList(replies.size() - 2, replies.size()).clear();
      client.readUntilReady();
      if (url.equals(cluster.getSqlUrl())) {
        client.runQuery("SET cohash.answer_mode = exact; SET cohash.deadline = '2min'");
      }
      client
          .runQuery("SELECT n FROM written WHERE sequence_id = %d ORDER BY n".formatted(sequenceId))
          .stream()
          .filter(reply -> reply.startsWith("row") || reply.startsWith("error"))
          .forEach(reply -> replies.add("stored " + reply));
    }
    return request + REPLY_PREFIX + String.join(", ", replies);
  }

  /** A dash stands for the empty name. */
  private static void sendMessage(WireClient client, String message) throws IOException {
    List<String> words =
        Splitter.on(' ').limit(3).splitToList(message.replace(" -", " ") + "  ").stream()
            .map(String::strip)
            .toList();
    String type = message.substring(0, 1);
    short none = 0;
    switch (type) {
      case "Q" -> client.sendMessage(type, message.substring("Query".length()));
      case "P" ->
          client.sendMessage(type, words.get(1), message.replaceFirst("Parse \\S+", ""), none);
      case "B" -> client.sendMessage(type, words.get(1), words.get(2), none, none, none);
      case "E" -> client.sendMessage(type, words.get(1), Integer.parseInt(words.get(2)));
      case "C", "D" -> client.sendMessage(type, words.get(1).getBytes(UTF_8), words.get(2));
      default -> client.sendMessage(type);
    }
  }
}
