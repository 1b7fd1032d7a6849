package dev.cohash.rpc.cluster;

/**
 * The failure domains that an operator has declared for a process.
 *
 * @param zone empty if none was declared
 * @param rack a name within {@code zone}; empty if none was declared
 */
public record Location(String zone, String rack) {
  public static final Location NONE = new Location("", "");
}
