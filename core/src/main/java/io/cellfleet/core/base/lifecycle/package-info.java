/** The lifecycle of an incarnation, and the registry through which subsystems take part in it. */
@NullMarked
package io.cellfleet.core.base.lifecycle;

import org.jspecify.annotations.NullMarked;
