package io.cedarline.common.transport;

import io.cedarline.common.codec.Codec;

/** Declares a message type. {@code name} identifies it on the wire and must be unique. */
public record Rpc<Q, R>(String name, Lane lane, Codec<Q> requestCodec, Codec<R> responseCodec) {}
