package io.cedarline.common.error;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import org.jspecify.annotations.Nullable;

/** An expected failure that is reported to the client. It crosses the transport unchanged. */
public final class CedarlineException extends RuntimeException {
  private final ErrorType type;
  private final String reason;

  public CedarlineException(ErrorType type, String reason) {
    this(type, reason, null);
  }

  /** No stack trace is captured, because refusals must stay cheap under overload. */
  public CedarlineException(ErrorType type, String reason, @Nullable Throwable cause) {
    super(reason, cause, false, false);
    this.type = type;
    this.reason = reason;
  }

  public static CedarlineException read(BinaryReader input) {
    return new CedarlineException(
        new ErrorType(input.readVarInt(), input.readString()), input.readString());
  }

  public void write(BinaryWriter output) {
    output.writeVarLong(type.status()).writeString(type.name()).writeString(reason);
  }

  public ErrorType getType() {
    return type;
  }

  public String getReason() {
    return reason;
  }
}
