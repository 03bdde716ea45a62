/** The commands that read and check a bucket, without a running node. */
@NullMarked
package io.cellfleet.cli.inspection;

import org.jspecify.annotations.NullMarked;
