package dev.cohash.common.codec;

/** An encoded value uses a component, an enum constant or a subtype that this build lacks. */
public final class UnsupportedValueException extends IllegalArgumentException {
  UnsupportedValueException(Class<?> type, String member) {
    super(
        "%s has no %s in this release of Cohash; the sender runs a later release"
            .formatted(WireCodec.getTypeName(type), member));
  }
}
