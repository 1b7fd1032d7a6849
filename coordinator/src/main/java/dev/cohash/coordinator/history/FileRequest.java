package dev.cohash.coordinator.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.cohash.metadata.commit.FileCommit;
import dev.cohash.metadata.commit.FileSet;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The value of {@code cohash.batch_files}, in JSON: a {@link FileCommit} as the client knows it.
 *
 * @param fileSets by the OID of their table
 */
public record FileRequest(
    long jobId,
    String label,
    boolean ignoresColumns,
    Map<Long, List<FileSet>> fileSets,
    long knownVersion,
    boolean ignoresUnreadableLoads) {
  /** About 100,000 files, within the limit of an SQL text. */
  public static final int MAX_TEXT_CHARS = 16_000_000;

  private static final int MAX_NAME_CHARS = 1 << 14;

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .changeDefaultNullHandling(_ -> JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL))
          .build();

  /** Throws {@link IllegalArgumentException} if {@code text} is not a valid request. */
  public static FileRequest parseRequest(String text) {
    FileRequest request;
    try {
      request = MAPPER.readValue(text, FileRequest.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
    checkArgument(request != null, "expected a JSON object");
    checkName(request.label());
    for (List<FileSet> fileSets : request.fileSets().values()) {
      for (FileSet fileSet : fileSets) {
        checkName(fileSet.location());
        fileSet.files().unpackFiles().forEach(file -> checkName(file.name()));
      }
    }
    return request;
  }

  public String formatRequest() {
    return MAPPER.writeValueAsString(this);
  }

  /** A name must be a valid value of {@code cohash.loaded_files}, which other roles read. */
  private static void checkName(String name) {
    checkArgument(
        name.length() <= MAX_NAME_CHARS
            && name.codePoints()
                .noneMatch(point -> point == 0 || Character.getType(point) == Character.SURROGATE),
        "expected names of at most %s Unicode characters other than NUL",
        MAX_NAME_CHARS);
  }
}
