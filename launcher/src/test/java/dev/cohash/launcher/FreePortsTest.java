package dev.cohash.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  /** Without reservations, 600 random choices contain about 8 duplicates. */
  @Test
  void independentChoicesDifferBeforeAnyServerBinds() throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int choiceIndex = 0; choiceIndex < 600; choiceIndex++) {
      ports.add(new FreePorts().choosePort(null));
    }

    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void reservedPortCanBePreferredAgain() throws IOException {
    int port = new FreePorts().choosePort(null);

    assertThat(new FreePorts().choosePort(port)).isEqualTo(port);
  }
}
