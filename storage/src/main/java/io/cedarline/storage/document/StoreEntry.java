package io.cedarline.storage.document;

/** One result of a scan. */
public record StoreEntry(StoreKey key, byte[] value) {}
