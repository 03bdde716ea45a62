/** What the operator's commands share: the admin API's client, trust options and output. */
@NullMarked
package io.cellfleet.cli.operator;

import org.jspecify.annotations.NullMarked;
