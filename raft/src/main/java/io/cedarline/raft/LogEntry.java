package io.cedarline.raft;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import java.util.Arrays;

/** One entry of a replicated log. Indices and terms start at 1. */
public record LogEntry(long term, long index, Payload payload) {
  private static final int NO_OP_TAG = 0;
  private static final int COMMAND_TAG = 1;
  private static final int MEMBERSHIP_TAG = 2;
  private static final int ESTIMATED_HEADER_BYTES = 24;
  private static final int ESTIMATED_MEMBER_BYTES = 24;

  /** The content of an entry. */
  public sealed interface Payload {}

  /** The first entry of a leader's term. */
  public record NoOp() implements Payload {}

  /** A complete new membership, which takes effect as soon as it is appended. */
  public record MembershipChange(Membership membership) implements Payload {}

  /** Bytes for the state machine. Nothing may modify them once they are proposed. */
  public static final class Command implements Payload {
    private final byte[] bytes;

    public Command(byte[] bytes) {
      this.bytes = bytes;
    }

    public byte[] bytes() {
      return bytes;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Command command && Arrays.equals(bytes, command.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
      return "Command[" + bytes.length + " bytes]";
    }
  }

  /**
   * Layout: term (varint), index (varint), a tag byte, then nothing (tag 0), length-prefixed bytes
   * (tag 1) or a membership (tag 2). The enclosing format supplies the version and checksum.
   */
  public static LogEntry read(BinaryReader input) {
    long term = input.readVarLong();
    long index = input.readVarLong();
    int tag = input.readByte();
    Payload payload =
        switch (tag) {
          case NO_OP_TAG -> new NoOp();
          case COMMAND_TAG -> new Command(input.readBytes());
          case MEMBERSHIP_TAG -> new MembershipChange(Membership.read(input));
          default -> throw new CorruptDataException("unknown log entry tag " + tag);
        };
    return new LogEntry(term, index, payload);
  }

  public void write(BinaryWriter output) {
    output.writeVarLong(term).writeVarLong(index);
    switch (payload) {
      case NoOp _ -> output.writeByte(NO_OP_TAG);
      case Command command -> output.writeByte(COMMAND_TAG).writeBytes(command.bytes());
      case MembershipChange change -> change.membership().write(output.writeByte(MEMBERSHIP_TAG));
    }
  }

  /** Returns the approximate encoded size, for batch limits and flow control. */
  public int estimateByteCount() {
    return ESTIMATED_HEADER_BYTES
        + switch (payload) {
          case NoOp _ -> 0;
          case Command command -> command.bytes().length;
          case MembershipChange change ->
              change.membership().getMembers().size() * ESTIMATED_MEMBER_BYTES;
        };
  }
}
