/** The node command and its flags. */
@NullMarked
package io.cellfleet.cli.node;

import org.jspecify.annotations.NullMarked;
