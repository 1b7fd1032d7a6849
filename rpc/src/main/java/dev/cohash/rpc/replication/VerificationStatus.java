package dev.cohash.rpc.replication;

/** What a node's process can rule out about the version that it reports. */
public enum VerificationStatus {
  /** Its disk may have been restored from a copy. */
  UNVERIFIED,

  /**
   * No restore of its disk affects the version, but an operator may have replaced the witnesses
   * without it.
   */
  EXPIRED,

  /**
   * The version includes that of an unexpired {@link VerifyProcess}, and the process has not been
   * paused since.
   */
  VERIFIED
}
