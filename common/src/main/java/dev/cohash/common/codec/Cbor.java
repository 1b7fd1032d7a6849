package dev.cohash.common.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.databind.MapperFeature;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Serializes records, by component name, for the Raft log and metadata files. A sealed interface
 * needs {@code @JsonTypeInfo(use = SIMPLE_NAME)}; only its permitted subtypes are ever
 * instantiated.
 */
public final class Cbor {
  private static final CBORMapper MAPPER =
      CBORMapper.builder()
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
}
