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

  @Test
  void limitsTheHeapDownToTheMinimumOfTheRole() {
    assertThat(JvmOptions.getOptions(Role.NODE, 1, 2, 300)).contains("-Xmx300m");
    assertThat(JvmOptions.getOptions(Role.COORDINATOR, 1, 2, 300)).contains("-Xmx1024m");
  }

  @Test
  void coordinatorsReduceTheCoresOfANode() {
    assertThat(JvmOptions.getOptions(Role.NODE, 2, 5, null))
        .contains("-XX:ActiveProcessorCount=" + Math.max(2, Math.ceilDiv(CORE_COUNT, 2)));
  }
}
