package io.cedarline.storage.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The cached and the durable content of one file. Guarded by its {@link SimulatedDisk}. */
final class SimulatedFile implements SimulatedInode {
  /** A power loss keeps or drops each sector as a whole. */
  private static final int SECTOR_BYTES = 512;

  private final BitSet dirtySectors = new BitSet();

  /** Both arrays have the same length, a multiple of the sector size. */
  private byte[] cachedBytes = new byte[0];

  private byte[] durableBytes = new byte[0];
  private int size;
  private int durableSize;

  int getSize() {
    return size;
  }

  byte[] read(int position, int length) {
    return Arrays.copyOfRange(cachedBytes, position, position + length);
  }

  void write(int position, ByteBuffer source) {
    int end = position + source.remaining();
    if (end > cachedBytes.length) {
      int sectorCount = Math.ceilDiv(Math.max(end, 2 * cachedBytes.length), SECTOR_BYTES);
      cachedBytes = Arrays.copyOf(cachedBytes, sectorCount * SECTOR_BYTES);
      durableBytes = Arrays.copyOf(durableBytes, cachedBytes.length);
    }
    source.get(cachedBytes, position, end - position);
    markDirty(position, end);
    size = Math.max(size, end);
  }

  void truncate(int newSize) {
    if (newSize < size) {
      Arrays.fill(cachedBytes, newSize, size, (byte) 0);
      markDirty(newSize, size);
      size = newSize;
    }
  }

  private void markDirty(int start, int end) {
    dirtySectors.set(start / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
  }

  void force() {
    dirtySectors.stream().forEach(this::persistSector);
    dirtySectors.clear();
    durableSize = size;
  }

  /** As on Linux, the sectors stay readable but count as clean, so a retry does not write them. */
  void failForce() {
    dirtySectors.clear();
  }

  private void persistSector(int sector) {
    int offset = sector * SECTOR_BYTES;
    System.arraycopy(cachedBytes, offset, durableBytes, offset, SECTOR_BYTES);
  }

  /** Keeps none, all or a random subset of the unsynced sectors, and the old or a newer size. */
  void losePower(RandomGenerator random) {
    double keepProbability = random.nextInt(3) / 2.0;
    dirtySectors.stream()
        .filter(_ -> random.nextDouble() < keepProbability)
        .forEach(this::persistSector);
    dirtySectors.clear();
    if (random.nextDouble() < keepProbability) {
      boolean partial = keepProbability < 1 && size > durableSize;
      durableSize = partial ? random.nextInt(durableSize, size + 1) : size;
    }
    size = durableSize;
    Arrays.fill(durableBytes, size, durableBytes.length, (byte) 0);
    cachedBytes = durableBytes.clone();
  }

  void flipBit(long bitIndex) {
    int position = (int) (bitIndex / Byte.SIZE);
    byte mask = (byte) (1 << (bitIndex % Byte.SIZE));
    cachedBytes[position] ^= mask;
    durableBytes[position] ^= mask;
  }
}
