package dev.cohash.system.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Requires this build's messages to extend those of the last release, unless its protocol version
 * is the next one. A release copies {@code target/released-messages.txt} over the resource of that
 * name.
 */
class MessageCompatibilityTest {
  private static final String FILE_NAME = "released-messages.txt";
  private static final String ARCHIVE_NAME = "/format-fixture/version-%d.zip";
  private static final String PACKAGE_PATTERN = "\\b([a-z]+\\.)+";
  private static final MessageSchema CURRENT_SCHEMA = MessageScanner.scanMessages();

  @Test
  void anIncompatibleChangeRaisesTheProtocolVersion() throws IOException {
    Files.writeString(Path.of("target", FILE_NAME), CURRENT_SCHEMA.formatSchema());
    MessageSchema released = readReleasedSchema();
    List<String> incompatibleTypes = CURRENT_SCHEMA.findIncompatibleTypes(released);
    int releasedVersion = released.protocolVersion();

    assertThat(CURRENT_SCHEMA.protocolVersion())
        .as("protocol version; these types break docs/internals/messages.md: %s", incompatibleTypes)
        .isBetween(releasedVersion + (incompatibleTypes.isEmpty() ? 0 : 1), releasedVersion + 1);
  }

  /** An outdated schema would let every change pass, since the version is already higher. */
  @Test
  void theReleasedSchemaIsThatOfTheLatestArchive() throws IOException {
    int version = readReleasedSchema().protocolVersion();

    assertThat(getClass().getResource(ARCHIVE_NAME.formatted(version))).isNotNull();
    assertThat(getClass().getResource(ARCHIVE_NAME.formatted(version + 1))).isNull();
  }

  private static MessageSchema readReleasedSchema() throws IOException {
    return MessageSchema.parseSchema(Resources.toString(Resources.getResource(FILE_NAME), UTF_8));
  }

  /** The released schema is this build's, with the first match of {@code pattern} replaced. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          appended nullable component  | ^(RemoteError .*?) hint:.*   | $1                |
          appended primitive component | ^(Address .*?) port:.*       | $1                |
          inserted constant            | ^(SqlState NAMES) \\S+       | $1                |
          inserted subtype             | ^(PlanNode NAMES) \\S+       | $1                |
          added message                | ^Poll .*\\n                  | ''                |
          appended ordinal             | ^(TypeKind .*) \\S+          | $1                |
          appended non-null component  | ^(RemoteError .*) message:.* | $1                | RemoteError
          inserted component           | ^(Poll RECORD) \\S+          | $1                | Poll
          reordered components         | ^(Poll RECORD) (\\S+) (\\S+) | $1 $3 $2          | Poll
          removed component            | ^Poll .*                     | $0 count:int?     | Poll
          changed component type       | ^(Address .*?)int            | $1long            | Address
          component made nullable      | ^(RemoteError .*?String)\\?  | $1                | RemoteError
          renamed constant             | ^(SqlState NAMES) \\S+       | $1 FORMER_NAME    | SqlState
          removed subtype              | ^PlanNode .*                 | $0 Removed        | PlanNode
          inserted ordinal             | ^(TypeKind ORDINALS) \\S+    | $1                | TypeKind
          renamed message              | ^Poll RECORD                 | FormerPoll RECORD | FormerPoll
          changed response type        | ^FindKeys.response .*        | $0Former          | FindKeys.response
          """)
  void classifiesChange(String change, String pattern, String replacement, String expectedType) {
    String currentText = CURRENT_SCHEMA.formatSchema().replaceAll(PACKAGE_PATTERN, "");
    MessageSchema current = MessageSchema.parseSchema(currentText);
    String releasedText = currentText.replaceFirst("(?m)" + pattern, replacement);

    assertThat(releasedText).as(change).isNotEqualTo(currentText);
    assertThat(current.findIncompatibleTypes(MessageSchema.parseSchema(releasedText)))
        .isEqualTo(Stream.ofNullable(expectedType).toList());
  }
}
