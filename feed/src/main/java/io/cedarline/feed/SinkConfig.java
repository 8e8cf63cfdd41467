package io.cedarline.feed;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;

/** The destination of a push consumer: a validated base URL and topic name. */
public record SinkConfig(String url, String topic) {
  public static SinkConfig read(BinaryReader input) {
    return new SinkConfig(input.readString(), input.readString());
  }

  public void write(BinaryWriter output) {
    output.writeString(url).writeString(topic);
  }
}
