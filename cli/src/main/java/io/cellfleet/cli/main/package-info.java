/** The entry point, which depends on every command. The parent package holds what they share. */
@NullMarked
package io.cellfleet.cli.main;

import org.jspecify.annotations.NullMarked;
