package dev.cohash.metadata.commit;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches that prevent a commit in a log entry before format 6: those after {@code
 * afterVersion} whose id contains {@code idPart}, unless one of {@code exemptSuffixes} follows it
 * there.
 *
 * @param otherIdPart also excludes an id, whatever follows it; null in entries before format 5
 */
public record BatchExclusion(
    long afterVersion, String idPart, List<String> exemptSuffixes, @Nullable String otherIdPart) {
  public boolean matchesId(String batchId) {
    int index = batchId.indexOf(idPart);
    return (otherIdPart != null && batchId.contains(otherIdPart))
        || (index >= 0
            && exemptSuffixes.stream()
                .noneMatch(suffix -> batchId.startsWith(suffix, index + idPart.length())));
  }
}
