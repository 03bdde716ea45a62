/** The start-up check that an application version reads the bucket's data as it was written. */
@NullMarked
package io.cellfleet.core.storage.schema;

import org.jspecify.annotations.NullMarked;
