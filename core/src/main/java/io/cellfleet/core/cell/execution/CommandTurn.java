package io.cellfleet.core.cell.execution;

import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.state.CellState;

/**
 * A command while it is the first in its cell's {@code queue}, and the state that it runs on.
 *
 * @param observedSequence the sequence number of the last record in {@code state}, which must be
 *     committed before a response reveals that state
 */
record CommandTurn(
    Invocation invocation,
    CommandQueue queue,
    Shard shard,
    CellState state,
    long observedSequence) {}
