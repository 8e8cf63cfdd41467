package io.cedarline.shard.event;

import io.cedarline.common.codec.CorruptDataException;
import java.util.List;
import java.util.Locale;

/** What caused an event. There is no default: every mutation type fixes its own. */
public enum Origin {
  CLIENT(1),
  REPAIR(2),
  RESHARD(3),
  ROLLOVER(4),
  EXPIRY(5),
  /** Reaches the consumers that an event names, whatever their origins. */
  SNAPSHOT(6);

  /** The origins that a consumer can list. */
  public static final List<Origin> SELECTABLE = List.of(CLIENT, REPAIR, RESHARD, ROLLOVER, EXPIRY);

  private final int code;

  Origin(int code) {
    this.code = code;
  }

  /** Returns the stored form. Zero is never valid, so zeroed bytes do not decode. */
  public int getCode() {
    return code;
  }

  public static Origin fromCode(int code) {
    for (Origin origin : values()) {
      if (origin.code == code) {
        return origin;
      }
    }
    throw new CorruptDataException("unknown origin code " + code);
  }

  /** Returns the name that the API uses. */
  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
