package io.cellfleet.core.storage.bucket;

/** The content of a mutable object, with the ETag that a conditional write must match. */
public record Versioned<T>(T value, String etag) {}
