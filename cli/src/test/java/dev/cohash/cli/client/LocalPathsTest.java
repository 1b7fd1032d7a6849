package dev.cohash.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.cli.Main;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathsTest {
  @ParameterizedTest
  @CsvSource({
    "backup, --to=s3://bucket/x",
    "backup, --to=file:///backups",
    "backup, --to=user@host:/backups",
    "backup, --to=~/backups",
    "restore, --from=gs://bucket/x",
    "load, --state-directory=abfss://container/x"
  })
  void refusesAnotherLocationInEveryCommand(String command, String option) {
    assertThatThrownBy(() -> Main.createCommandLine().parseArgs(command, option))
        .hasMessageContaining("is not a local path");
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3:/bucket", "/backups/12:30/a", "backup-12:30", "~backup", "a/~/b"})
  void acceptsALocalPath(String text) {
    assertThat(LocalPaths.parsePath(text)).isEqualTo(Path.of(text));
  }
}
