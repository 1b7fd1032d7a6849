package dev.cohash.common.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.MapperFeature;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Serializes records, by component name, for the Raft log and metadata files. A sealed interface
 * needs {@code @JsonTypeInfo(use = SIMPLE_NAME)}; only its permitted subtypes are ever
 * instantiated.
 *
 * <p>Decoding accepts whatever encoding produces. Jackson's defaults protect a reader from
 * untrusted input: they limit lengths, and fail if many property names collide in a table with a
 * random seed. Here the input is checksummed output of this class, and a map's keys, such as batch
 * ids, are property names.
 */
public final class Cbor {
  private static final CBORMapper MAPPER =
      CBORMapper.builder(
              CBORFactory.builder()
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .maxNumberLength(Integer.MAX_VALUE)
                          .maxNestingDepth(Integer.MAX_VALUE)
                          .maxDocumentLength(Long.MAX_VALUE)
                          .maxTokenCount(-1)
                          .build())
                  .build())
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  private Cbor() {}

  public static byte[] encodeValue(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decodeValue(byte[] bytes, Class<T> type) {
    return MAPPER.readValue(bytes, type);
  }

  /** Encodes {@code value} without holding its encoding in the heap. Leaves {@code output} open. */
  static void writeValue(OutputStream output, Object value) throws IOException {
    try {
      MAPPER.writeValue(output, value);
    } catch (JacksonException exception) {
      throwIfIoFailure(exception);
      throw exception;
    }
  }

  static <T> T readValue(InputStream input, Class<T> type) throws IOException {
    try {
      return MAPPER.readValue(input, type);
    } catch (JacksonException exception) {
      throwIfIoFailure(exception);
      throw exception;
    }
  }

  private static void throwIfIoFailure(JacksonException exception) throws IOException {
    Throwables.throwIfInstanceOf(Throwables.getRootCause(exception), IOException.class);
  }
}
