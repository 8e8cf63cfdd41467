package io.cedarline.shard.event;

import io.cedarline.common.codec.CorruptDataException;
import java.util.Locale;

/** What an event did; the feed calls this {@code op}. */
public enum EventType {
  CREATE(1),
  UPDATE(2),
  DELETE(3),
  /** Restates a document without changing its version. */
  COPY(4),
  /** Reports an operation on a whole shard. */
  MARKER(5);

  private final int code;

  EventType(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  public static EventType fromCode(int code) {
    for (EventType type : values()) {
      if (type.code == code) {
        return type;
      }
    }
    throw new CorruptDataException("unknown event type code " + code);
  }

  /** Returns the name that the API uses. */
  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
