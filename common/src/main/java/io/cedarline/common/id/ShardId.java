package io.cedarline.common.id;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.List;
import java.util.UUID;

/**
 * Names a replicated group. Shards split and never merge, so an index never uses a range twice, and
 * the ranges alone show which shard descends from which.
 */
public record ShardId(UUID indexUuid, HashRange range) implements Comparable<ShardId> {
  /** The group that holds the cluster's metadata. */
  public static final ShardId METADATA = new ShardId(new UUID(0, 0), HashRange.ALL);

  /** Parses the output of {@link #toString}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ShardId parse(String text) {
    int separator = text.indexOf('_');
    if (separator < 0) {
      throw new IllegalArgumentException("invalid shard id [" + text + "]");
    }
    return new ShardId(
        UUID.fromString(text.substring(0, separator)),
        HashRange.parse(text.substring(separator + 1)));
  }

  public static ShardId read(BinaryReader input) {
    return new ShardId(input.readUuid(), HashRange.read(input));
  }

  public void write(BinaryWriter output) {
    range.write(output.writeUuid(indexUuid));
  }

  /** Returns the two shards that a split of this one creates, lower range first. */
  public List<ShardId> getChildren() {
    return range.divide(2).stream().map(half -> new ShardId(indexUuid, half)).toList();
  }

  /** Returns whether one or more splits of this shard create {@code other}. */
  public boolean isAncestorOf(ShardId other) {
    return overlaps(other) && range.size() > other.range.size();
  }

  public boolean overlaps(ShardId other) {
    return indexUuid.equals(other.indexUuid) && range.overlaps(other.range);
  }

  @Override
  public int compareTo(ShardId other) {
    int order = indexUuid.compareTo(other.indexUuid);
    return order != 0 ? order : range.compareTo(other.range);
  }

  /** Returns a form that is safe in file names and URLs. */
  @JsonValue
  @Override
  public String toString() {
    return indexUuid + "_" + range;
  }
}
