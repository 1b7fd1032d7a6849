package dev.cohash.common;

/**
 * Whether kernels may use the Vector API. It is faster than scalar code only after C2 has compiled
 * it, so a JVM that shares its cores with many others runs without it (journal/node-jvm.md).
 */
public final class Simd {
  public static final boolean IS_AVAILABLE =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

  private Simd() {}
}
