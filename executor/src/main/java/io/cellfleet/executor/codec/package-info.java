/** The JSON form of arguments, results and stored values. */
@NullMarked
package io.cellfleet.executor.codec;

import org.jspecify.annotations.NullMarked;
