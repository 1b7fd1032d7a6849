package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

/** The scratch arrays with which one thread looks up a chunk of keys. */
record KeyBuffers(long[] longs, long[] tags, int[] slots, boolean[] flags) {
  KeyBuffers() {
    this(new long[CHUNK_SIZE], new long[CHUNK_SIZE], new int[CHUNK_SIZE], new boolean[CHUNK_SIZE]);
  }
}
