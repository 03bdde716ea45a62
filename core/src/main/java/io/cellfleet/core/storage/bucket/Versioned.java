package io.cellfleet.core.storage.bucket;

/**
 * The content of a mutable object, with the ETag that a conditional write must match. The bucket
 * has confirmed that this content was stored under this ETag.
 */
public record Versioned<T>(T value, String etag) {}
