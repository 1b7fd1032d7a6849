package dev.cohash.estimation.terms;

import static dev.cohash.estimation.terms.TermMutation.PACKAGE_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Compiles each {@link TermMutation} and expects its test to fail. This takes minutes, so it only
 * runs with {@code -Dtest=TermMutationCheck}; {@code -Dterms=REGEX} selects terms by name.
 */
final class TermMutationCheck {
  @TempDir private Path outputDirectory;

  static List<Named<TermMutation>> listMutations() throws IOException {
    return TermMutation.readMutations().stream()
        .filter(mutation -> mutation.termName().matches(System.getProperty("terms", ".*")))
        .map(mutation -> Named.of(mutation.termName(), mutation))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listMutations")
  void failsWithoutTerm(TermMutation mutation) throws IOException, ClassNotFoundException {
    Path source = mutation.writeSource(Path.of("src/main/java"), outputDirectory);
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-proc:none",
                "-d",
                outputDirectory.toString(),
                source.toString());
    assertThat(exitCode).as("javac exit code without " + mutation.termName()).isZero();

    try (URLClassLoader loader = createClassLoader()) {
      assertThat(runTest(mutation.testName(), loader).getFailures())
          .as("failures of %s without %s", mutation.testName(), mutation.termName())
          .anyMatch(failure -> failure.getException() instanceof AssertionError);
    }
  }

  /** Loads the classes of this module anew, and prefers those in {@link #outputDirectory}. */
  private URLClassLoader createClassLoader() throws IOException {
    ClassLoader dependencies =
        new ClassLoader(getClass().getClassLoader()) {
          @Override
          protected Class<?> loadClass(String name, boolean resolves)
              throws ClassNotFoundException {
            if (name.startsWith(PACKAGE_NAME)) {
              throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolves);
          }
        };
    return new URLClassLoader(
        new URL[] {
          outputDirectory.toUri().toURL(),
          Path.of("target/classes").toUri().toURL(),
          Path.of("target/test-classes").toUri().toURL()
        },
        dependencies);
  }

  private static TestExecutionSummary runTest(String testName, ClassLoader loader)
      throws ClassNotFoundException {
    List<String> names = Splitter.on('#').splitToList(testName);
    Class<?> testClass = loader.loadClass(PACKAGE_NAME + names.getFirst());
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(
                    Arrays.stream(testClass.getDeclaredMethods())
                        .filter(method -> method.getName().equals(names.getLast()))
                        .map(method -> DiscoverySelectors.selectMethod(testClass, method))
                        .toList())
                .build(),
            listener);
    return listener.getSummary();
  }
}
