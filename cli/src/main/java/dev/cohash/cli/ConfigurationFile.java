package dev.cohash.cli;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Takes the options that the command line omits from the properties file that {@code --config}
 * names. A key is an option's name without its dashes in front.
 */
final class ConfigurationFile implements IDefaultValueProvider {
  static final String OPTION_NAME = "--config";

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    CommandSpec command = argument.command();

    List<String> fileNames = command.findOption(OPTION_NAME).stringValues();
    if (fileNames.isEmpty() || !(argument instanceof OptionSpec option)) {
      return null;
    }
    String value =
        readProperties(command, Path.of(fileNames.getLast())).getProperty(getKey(option));
    return value == null ? null : value.strip();
  }

  private static Properties readProperties(CommandSpec command, Path file) {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (IOException | IllegalArgumentException e) {
      throw new ParameterException(
          command.commandLine(), "Cannot read %s: %s".formatted(file, e), e);
    }
    List<String> keys =
        command.options().stream()
            .filter(option -> !option.inherited() && !option.usageHelp() && !option.versionHelp())
            .filter(option -> !option.longestName().equals(OPTION_NAME))
            .map(ConfigurationFile::getKey)
            .toList();
    for (String key : properties.stringPropertyNames()) {
      if (!keys.contains(key)) {
        throw new ParameterException(
            command.commandLine(),
            "%s has the unknown key \"%s\"; the keys are %s".formatted(file, key, keys));
      }
    }
    return properties;
  }

  private static String getKey(OptionSpec option) {
    return option.longestName().substring("--".length());
  }
}
