package dev.cohash.engine.expression.scalar;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Bob Jenkins's lookup3 hash, with the initial state of PostgreSQL on a little-endian machine. */
final class JenkinsHash {
  private static final int INITIAL_STATE = 0x9e3779b9 + 3923095;
  private static final int BLOCK_BYTES = 12;
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private JenkinsHash() {}

  static int hashText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    int[] state = new int[3];
    Arrays.fill(state, INITIAL_STATE + bytes.length);
    int tailStart = bytes.length - bytes.length % BLOCK_BYTES;
    for (int index = 0; index < bytes.length; index++) {
      int offset = index % BLOCK_BYTES;
      // A partial block skips the lowest byte of the third word.
      int stateOffset = index >= tailStart && offset >= 8 ? offset + 1 : offset;
      state[stateOffset / 4] += Byte.toUnsignedInt(bytes[index]) << (stateOffset % 4 * Byte.SIZE);
      if (offset == BLOCK_BYTES - 1) {
        mixState(state);
      }
    }
    for (int step = 0; step < FINAL_ROTATIONS.length; step++) {
      int source = state[(step + 1) % 3];
      int targetIndex = (step + 2) % 3;
      state[targetIndex] =
          (state[targetIndex] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS[step]);
    }
    return state[2];
  }

  private static void mixState(int[] state) {
    for (int step = 0; step < MIX_ROTATIONS.length; step++) {
      int source = state[(step + 2) % 3];
      state[step % 3] =
          (state[step % 3] - source) ^ Integer.rotateLeft(source, MIX_ROTATIONS[step]);
      state[(step + 2) % 3] += state[(step + 1) % 3];
    }
  }
}
