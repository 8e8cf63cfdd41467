package io.cedarline.common.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A matching encoder and decoder for one type. */
public record Codec<T>(BiConsumer<T, BinaryWriter> encoder, Function<BinaryReader, T> decoder) {
  /** The writer does not limit strings, so a limit here would report intact data as corrupt. */
  private static final JsonMapper JSON_READER = Json.MAPPER.copy();

  static {
    JsonFactory factory = JSON_READER.getFactory();
    factory.setStreamReadConstraints(
        factory.streamReadConstraints().rebuild().maxStringLength(Integer.MAX_VALUE).build());
  }

  /** Returns a codec that maps a record to JSON, for control messages where speed is secondary. */
  public static <T> Codec<T> ofJson(Class<T> type) {
    return new Codec<>(
        (value, output) -> output.writeBytes(Json.toBytes(value)),
        input -> {
          try {
            T value = JSON_READER.readValue(input.readBytes(), type);
            if (value == null) {
              throw new CorruptDataException("expected " + type.getSimpleName() + ", found null");
            }
            return value;
          } catch (IOException e) {
            throw new CorruptDataException("invalid " + type.getSimpleName(), e);
          }
        });
  }

  public Codec<List<T>> toListCodec() {
    return new Codec<>(
        (values, output) -> output.writeList(values, encoder), input -> input.readList(decoder));
  }

  public byte[] encode(T value) {
    BinaryWriter output = new BinaryWriter();
    encoder.accept(value, output);
    return output.toByteArray();
  }

  /** Decodes a value that fills all of {@code bytes}. */
  public T decode(byte[] bytes) {
    BinaryReader input = new BinaryReader(bytes);
    T value = decoder.apply(input);
    input.expectEnd();
    return value;
  }
}
