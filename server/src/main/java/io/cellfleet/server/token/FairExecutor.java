package io.cellfleet.server.token;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.cellfleet.core.base.tenant.FairQueue;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Runs the tasks of different network addresses in round-robin order, from a bounded queue.
 *
 * <p>Invariant: a task is refused only if its address has at least as many queued tasks as the
 * queue has free entries. So one address fills at most half of the queue.
 *
 * <p>Thread-safe.
 */
final class FairExecutor {
  /** One host can use every IPv6 address of its /64 network. */
  private static final int ADDRESS_PREFIX_BYTES = 8;

  private record Entry(int addressHash, Runnable task) {}

  private final Executor delegate;
  private final int capacity;
  private final FairQueue<Entry> queue = new FairQueue<>(/* quantum= */ 1);
  private final Multiset<Integer> queuedAddressHashes = HashMultiset.create();

  FairExecutor(Executor delegate, int capacity) {
    this.delegate = delegate;
    this.capacity = capacity;
  }

  /** Throws {@link RejectedExecutionException} if {@code address} has its share of the queue. */
  synchronized void submitTask(InetAddress address, Runnable task) {
    int addressHash = hashAddress(address);
    if (queuedAddressHashes.count(addressHash) >= capacity - queue.getSize()) {
      throw new RejectedExecutionException("The queue has no free entry for address=" + address);
    }
    queue.add(addressHash, new Entry(addressHash, task));
    queuedAddressHashes.add(addressHash);
    delegate.execute(() -> takeTask().run());
  }

  private synchronized Runnable takeTask() {
    Entry entry = requireNonNull(queue.poll());
    queuedAddressHashes.remove(entry.addressHash());
    return entry.task();
  }

  private static int hashAddress(InetAddress address) {
    return Hashing.murmur3_32_fixed()
        .hashBytes(Arrays.copyOf(address.getAddress(), ADDRESS_PREFIX_BYTES))
        .asInt();
  }
}
