/** What a node knows about its peers, and how it calls them. All of it is a hint. */
@NullMarked
package io.cellfleet.core.cluster.membership;

import org.jspecify.annotations.NullMarked;
