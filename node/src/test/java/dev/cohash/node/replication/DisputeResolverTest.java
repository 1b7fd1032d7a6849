package dev.cohash.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.replication.AuditReplica.Audit;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DisputeResolverTest {
  @Test
  void comparesATableOnlyIfBothReplicasHaveErasedTheSameColumns() {
    Audit purged = createAudit(10, Set.of(2));

    assertThat(DisputeResolver.haveSameRows(purged, createAudit(11, Set.of()))).isTrue();
    assertThat(DisputeResolver.haveSameRows(purged, createAudit(11, Set.of(2)))).isFalse();
  }

  private static Audit createAudit(long tableHash, Set<Integer> erasedColumns) {
    return new Audit(Map.of(1, tableHash), Map.of(1, erasedColumns), 0);
  }
}
