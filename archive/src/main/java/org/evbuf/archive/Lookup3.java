package org.evbuf.archive;

import static java.lang.Integer.rotateLeft;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Bob Jenkins's lookup3 hash with a seed of 0, which is the checksum of HDF5's metadata. */
final class Lookup3 {
  private static final int BLOCK_BYTES = 12;
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private Lookup3() {}

  static int hash(byte[] bytes) {
    int padded = (bytes.length + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
    ByteBuffer words = ByteBuffer.wrap(Arrays.copyOf(bytes, padded)).order(ByteOrder.LITTLE_ENDIAN);
    int[] state = new int[3];
    Arrays.fill(state, 0xdeadbeef + bytes.length);
    while (words.hasRemaining()) {
      for (int i = 0; i < state.length; i++) {
        state[i] += words.getInt();
      }
      if (words.hasRemaining()) {
        mix(state);
      } else {
        finish(state);
      }
    }
    return state[2];
  }

  private static void mix(int[] state) {
    for (int step = 0; step < MIX_ROTATIONS.length; step++) {
      int source = state[(step + 2) % 3];
      state[step % 3] = (state[step % 3] - source) ^ rotateLeft(source, MIX_ROTATIONS[step]);
      state[(step + 2) % 3] += state[(step + 1) % 3];
    }
  }

  private static void finish(int[] state) {
    for (int step = 0; step < FINAL_ROTATIONS.length; step++) {
      int source = state[(step + 1) % 3];
      int target = (step + 2) % 3;
      state[target] = (state[target] ^ source) - rotateLeft(source, FINAL_ROTATIONS[step]);
    }
  }
}
