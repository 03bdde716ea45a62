package io.cellfleet.server.token;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.cellfleet.core.base.tenant.FairQueue;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of different network addresses in round-robin order, from a bounded queue. The
 * clients that an address forwards share its turns in the same way. They only divide that address's
 * share, so a sender gains nothing by inventing them.
 *
 * <p>Invariant: a task is refused only if the queued tasks of its address, plus those of its
 * forwarded client, are at least as many as the queue's free entries. So one address fills at most
 * half of the queue, and one forwarded client at most a third.
 *
 * <p>Thread-safe.
 */
final class FairExecutor {
  /** One host can use every IPv6 address of its /64 network. */
  private static final int ADDRESS_PREFIX_BYTES = 8;

  private record Entry(int clientHash, Runnable task) {}

  /** The tasks of one address. */
  private static final class AddressQueue {
    final int addressHash;
    final FairQueue<Entry> entries = new FairQueue<>(/* quantum= */ 1);
    final Multiset<Integer> clientHashes = HashMultiset.create();

    AddressQueue(int addressHash) {
      this.addressHash = addressHash;
    }
  }

  private final Executor delegate;
  private final int capacity;

  /** Has an address's queue once for each of its tasks. */
  private final FairQueue<AddressQueue> turns = new FairQueue<>(/* quantum= */ 1);

  private final Map<Integer, AddressQueue> queuesByAddressHash = new HashMap<>();

  FairExecutor(Executor delegate, int capacity) {
    this.delegate = delegate;
    this.capacity = capacity;
  }

  /**
   * Throws {@link RejectedExecutionException} if {@code address} or {@code forwardedClient} has its
   * share of the queue.
   */
  synchronized void submitTask(
      InetAddress address, @Nullable InetAddress forwardedClient, Runnable task) {
    int addressHash = hashAddress(address);
    int clientHash = forwardedClient == null ? addressHash : hashAddress(forwardedClient);
    AddressQueue queue =
        requireNonNullElseGet(
            queuesByAddressHash.get(addressHash), () -> new AddressQueue(addressHash));
    int clientTaskCount = forwardedClient == null ? 0 : queue.clientHashes.count(clientHash);
    if (queue.entries.getSize() + clientTaskCount >= capacity - turns.getSize()) {
      throw new RejectedExecutionException("The queue has no free entry for address=" + address);
    }
    queuesByAddressHash.put(addressHash, queue);
    queue.entries.add(clientHash, new Entry(clientHash, task));
    queue.clientHashes.add(clientHash);
    turns.add(addressHash, queue);
    delegate.execute(() -> takeTask().run());
  }

  private synchronized Runnable takeTask() {
    AddressQueue queue = requireNonNull(turns.poll());
    Entry entry = requireNonNull(queue.entries.poll());
    queue.clientHashes.remove(entry.clientHash());
    if (queue.clientHashes.isEmpty()) {
      queuesByAddressHash.remove(queue.addressHash);
    }
    return entry.task();
  }

  private static int hashAddress(InetAddress address) {
    return Hashing.murmur3_32_fixed()
        .hashBytes(Arrays.copyOf(address.getAddress(), ADDRESS_PREFIX_BYTES))
        .asInt();
  }
}
