/** The bucket's objects and their formats. */
@NullMarked
package io.cellfleet.core.storage;

import org.jspecify.annotations.NullMarked;
