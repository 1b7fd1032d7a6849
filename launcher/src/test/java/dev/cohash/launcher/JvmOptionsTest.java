package dev.cohash.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.ProcessEntry.Role;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  @Test
  void keepsC2AndTheVectorApiWithOneCorePerNode() {
    assertThat(JvmOptions.getOptions(Role.NODE, CORE_COUNT))
        .contains("--add-modules=jdk.incubator.vector")
        .doesNotContain("-XX:-C1ProfileCalls");
  }

  @Test
  void limitsC2ToLoopsWhereNodesOutnumberCores() {
    assertThat(JvmOptions.getOptions(Role.NODE, CORE_COUNT + 1))
        .contains("-XX:-C1ProfileCalls")
        .doesNotContain("--add-modules=jdk.incubator.vector");
  }
}
