/** Creates keys and signs scoped tokens. */
@NullMarked
package io.cellfleet.cli.token;

import org.jspecify.annotations.NullMarked;
