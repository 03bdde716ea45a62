/** Writes the manifests and snapshots of the retained history, and reads its feed and cuts. */
@NullMarked
package io.cellfleet.core.operations.history;

import org.jspecify.annotations.NullMarked;
