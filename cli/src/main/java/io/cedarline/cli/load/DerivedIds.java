package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.cli.input.RecordText;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * The ids of a file's rows that have none: {@code FILE_HASH.RECORD_NUMBER.RECORD_HASH}. The first
 * two parts make an id unique. The last lets {@link RepeatedRowCheck} recognise the record's text
 * under any column types. Immutable.
 */
final class DerivedIds {
  private static final int FILE_HASH_BYTES = 12;
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
  private static final Pattern ID = Pattern.compile("[\\w-]{16}\\.\\d+\\.([\\w-]{11})");
  private static final Pattern LEGACY_ID = Pattern.compile("[\\w-]{20}-\\d+");

  private final String prefix;

  DerivedIds(String contentHash) {
    prefix =
        ENCODER.encodeToString(HexFormat.of().parseHex(contentHash, 0, 2 * FILE_HASH_BYTES)) + ".";
  }

  /** {@code rowNumber} counts from 0, and the number in the id from 1. */
  String deriveId(long rowNumber, RecordText text) {
    byte[] recordHash = ByteBuffer.allocate(Long.BYTES).putLong(hashRecord(text)).array();
    return prefix + (rowNumber + 1) + "." + ENCODER.encodeToString(recordHash);
  }

  String getPrefix() {
    return prefix;
  }

  boolean containsId(String id) {
    return id.startsWith(prefix);
  }

  static long hashRecord(RecordText text) {
    return hashText(text.formatContent());
  }

  static long hashText(String text) {
    return MurmurHash3.hash128x64(text.getBytes(UTF_8))[0];
  }

  /** Returns whether {@code id} has the form that release 0.3.0 and earlier ones derived. */
  static boolean isLegacyId(String id) {
    return LEGACY_ID.matcher(id).matches();
  }

  /** Returns the {@link #hashRecord} in {@code id}, if it is a derived id of any file. */
  static OptionalLong parseRecordHash(String id) {
    Matcher matcher = ID.matcher(id);
    return matcher.matches()
        ? OptionalLong.of(
            ByteBuffer.wrap(Base64.getUrlDecoder().decode(matcher.group(1))).getLong())
        : OptionalLong.empty();
  }
}
