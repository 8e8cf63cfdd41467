package io.cedarline.common.codec;

/** The value of a request, response or future that carries no data. */
public enum Empty {
  INSTANCE;

  public static final Codec<Empty> CODEC = new Codec<>((_, _) -> {}, _ -> INSTANCE);
}
