/** Derives the stored schema of an application from its classes. */
@NullMarked
package io.cellfleet.executor.schema;

import org.jspecify.annotations.NullMarked;
