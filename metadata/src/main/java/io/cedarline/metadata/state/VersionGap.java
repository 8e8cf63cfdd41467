package io.cedarline.metadata.state;

/**
 * The versions that a sole metadata voter skipped when it led from a disk that may be old. A state
 * with such a version is from before that disk's rollback, and no ancestor of the current state.
 *
 * @param lastVersion the version that the voter had
 * @param nextVersion the version with which it continued
 */
public record VersionGap(long lastVersion, long nextVersion) {
  /** A state lists only its latest gaps. */
  static final int MAX_LISTED_COUNT = 16;

  /** Exceeds the number of versions between any disk and its snapshot. */
  private static final long MIN_LENGTH = 1L << 32;

  private static final long VERSIONS_PER_MILLISECOND = 1000;

  /** Follows the clock, so that it also skips the versions after a gap that the disk has lost. */
  public static VersionGap create(long lastVersion, long epochMillis) {
    return new VersionGap(
        lastVersion, Math.max(lastVersion + MIN_LENGTH, epochMillis * VERSIONS_PER_MILLISECOND));
  }

  public boolean contains(long version) {
    return version > lastVersion && version < nextVersion;
  }
}
