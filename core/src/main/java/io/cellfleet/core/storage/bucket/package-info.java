/** Access to the bucket: keys, framing, retries, conditional writes and the request budget. */
@NullMarked
package io.cellfleet.core.storage.bucket;

import org.jspecify.annotations.NullMarked;
