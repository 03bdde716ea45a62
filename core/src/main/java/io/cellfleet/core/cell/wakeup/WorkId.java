package io.cellfleet.core.cell.wakeup;

import io.cellfleet.core.storage.state.CellId;

/** Identifies a message, continuation or task by the cell that stores it. */
record WorkId(CellId cell, long sequence) {}
