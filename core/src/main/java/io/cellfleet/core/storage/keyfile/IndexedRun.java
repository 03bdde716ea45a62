package io.cellfleet.core.storage.keyfile;

import io.cellfleet.core.proto.LayerRun;

/** A run of key files, and its resident index. */
public record IndexedRun(LayerRun run, RunIndex index) {}
