/** Parsers of flag values: sizes, durations, addresses and URLs. */
@NullMarked
package io.cellfleet.cli.converter;

import org.jspecify.annotations.NullMarked;
