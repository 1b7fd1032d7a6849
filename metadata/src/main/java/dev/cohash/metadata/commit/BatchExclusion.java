package dev.cohash.metadata.commit;

import java.util.List;

/**
 * The batches that prevent a commit: those after {@code afterVersion} whose id contains {@code
 * idPart}, unless one of {@code exemptSuffixes} follows it there.
 */
public record BatchExclusion(long afterVersion, String idPart, List<String> exemptSuffixes) {
  public boolean matchesId(String batchId) {
    int index = batchId.indexOf(idPart);
    return index >= 0
        && exemptSuffixes.stream()
            .noneMatch(suffix -> batchId.startsWith(suffix, index + idPart.length()));
  }
}
