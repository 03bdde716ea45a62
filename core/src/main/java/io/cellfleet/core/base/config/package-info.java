/** A node's settings. */
@NullMarked
package io.cellfleet.core.base.config;

import org.jspecify.annotations.NullMarked;
