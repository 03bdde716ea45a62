/**
 * The cluster version, which decides when a fleet begins to store what the previous release would
 * misread. {@code spec/cluster_version.pml} models the protocol.
 *
 * <p>Three kinds of conditional write change an object to format 2, in this order:
 *
 * <ol>
 *   <li>The schema, once for the fleet. No process of the previous release starts afterwards.
 *   <li>Each lease. A process of that release that is still running, or resumes from a pause, then
 *       cannot fence or recover the incarnation.
 *   <li>Each ownership record. Such a process then cannot claim the shard.
 * </ol>
 *
 * <p>Safety depends only on the last two, so it survives a schema that is deleted or put back.
 */
@NullMarked
package io.cellfleet.core.operations.version;

import org.jspecify.annotations.NullMarked;
