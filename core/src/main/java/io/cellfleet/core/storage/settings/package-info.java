/** The settings that the bucket holds for all nodes. */
@NullMarked
package io.cellfleet.core.storage.settings;

import org.jspecify.annotations.NullMarked;
