package dev.cohash.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

class ConfigurationFileTest {
  @TempDir Path directory;

  @Test
  void commandLineOverridesTheFile() throws IOException {
    CommandSpec command =
        parseOptions(
            "node",
            "# A comment\nid = 7 \nport = 1\ndata-directory = /data\ncoordinators = a:1,b:2\n",
            "--port=2");

    assertThat(command.findOption("--id").<Integer>getValue()).isEqualTo(7);
    assertThat(command.findOption("--port").<Integer>getValue()).isEqualTo(2);
    assertThat(command.findOption("--coordinators").<List<String>>getValue())
        .containsExactly("a:1", "b:2");
  }

  @Test
  void refusesUnknownAndMissingKeys() {
    assertThatThrownBy(() -> parseOptions("node", "data_directory = /data", "--id=1"))
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining("unknown key \"data_directory\"");
    assertThatThrownBy(() -> parseOptions("node", "data-directory = /data", "--id=1"))
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining("--coordinators");
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "node"})
  void acceptsTheDocumentedFile(String commandName) throws IOException {
    Matcher block =
        Pattern.compile("# /etc/cohash/" + commandName + "\\.properties\n[^`]+")
            .matcher(Files.readString(Path.of("../docs/cli.md")));
    assertThat(block.find()).isTrue();

    CommandSpec command = parseOptions(commandName, block.group(), "--id=1");

    assertThat(command.findOption("--data-directory").<Path>getValue()).hasFileName(commandName);
  }

  private CommandSpec parseOptions(String commandName, String fileText, String option)
      throws IOException {
    Path file = Files.writeString(directory.resolve("cohash.properties"), fileText);
    return Main.createCommandLine()
        .parseArgs(commandName, option, "--config", file.toString())
        .subcommand()
        .commandSpec();
  }
}
