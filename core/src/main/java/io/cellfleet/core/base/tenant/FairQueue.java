package io.cellfleet.core.base.tenant;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves tenants in round-robin order, and each tenant's elements in arrival order.
 *
 * <p>Invariant: a tenant's first element waits for at most {@code quantum} elements of each other
 * tenant. With one element for each tenant, the queue is a FIFO.
 *
 * <p>Not thread-safe.
 */
public final class FairQueue<E> {
  private static final class TenantQueue<E> {
    final int tenantHash;
    final Queue<E> elements = new ArrayDeque<>(1);
    int servedCount;
    long turnNumber;

    TenantQueue(int tenantHash) {
      this.tenantHash = tenantHash;
    }
  }

  private final int quantum;
  private final LongSupplier turnNumbers;
  private final Map<Integer, TenantQueue<E>> queuesByTenant = new HashMap<>();

  /** The values of {@code queuesByTenant}, none of which is empty, in the order of their turns. */
  private final Queue<TenantQueue<E>> rotation = new ArrayDeque<>();

  private int size;

  /** {@code quantum} is the number of elements that a tenant gets served in one turn. */
  public FairQueue(int quantum) {
    this(quantum, () -> 0);
  }

  /**
   * {@code turnNumbers} gives an increasing number to each turn that joins the rotation. Queues
   * that share it form one rotation, if the one with the lowest {@link #getTurnNumber} is served.
   */
  public FairQueue(int quantum, LongSupplier turnNumbers) {
    this.quantum = quantum;
    this.turnNumbers = turnNumbers;
  }

  /** Returns the number of the next element's turn, or {@link Long#MAX_VALUE} if there is none. */
  public long getTurnNumber() {
    return isEmpty() ? Long.MAX_VALUE : rotation.element().turnNumber;
  }

  public int getSize() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int getTenantCount() {
    return rotation.size();
  }

  public void add(int tenantHash, E element) {
    TenantQueue<E> queue = queuesByTenant.computeIfAbsent(tenantHash, TenantQueue::new);
    if (queue.elements.isEmpty()) {
      appendTurn(queue);
    }
    queue.elements.add(element);
    size++;
  }

  public @Nullable E peek() {
    return isEmpty() ? null : rotation.element().elements.element();
  }

  /** Removes the next element, and counts it against its tenant's turn. */
  public @Nullable E poll() {
    if (isEmpty()) {
      return null;
    }
    rotation.element().servedCount++;
    return discardNext();
  }

  /** Removes the next element without counting it against its tenant's turn. */
  public E discardNext() {
    TenantQueue<E> queue = rotation.element();
    E element = queue.elements.remove();
    size--;
    if (queue.elements.isEmpty()) {
      queuesByTenant.remove(rotation.remove().tenantHash);
    } else if (queue.servedCount >= quantum) {
      appendTurn(rotation.remove());
    }
    return element;
  }

  private void appendTurn(TenantQueue<E> queue) {
    queue.servedCount = 0;
    queue.turnNumber = turnNumbers.getAsLong();
    rotation.add(queue);
  }

  public void removeIf(Predicate<E> filter) {
    size = 0;
    for (TenantQueue<E> queue : rotation) {
      queue.elements.removeIf(filter);
      size += queue.elements.size();
    }
    rotation.removeIf(queue -> queue.elements.isEmpty());
    queuesByTenant.values().removeIf(queue -> queue.elements.isEmpty());
  }

  /**
   * Returns the size that the queue would have if no tenant had more elements than that of the next
   * element, or an upper bound of it. It is small for a small tenant beside a few large ones.
   */
  public int estimateCompetingSize() {
    return estimateCompetingSize(rotation.element());
  }

  /** Returns the tenants whose {@link #estimateCompetingSize} is at least {@code minSize}. */
  public Set<Integer> findLargeTenants(int minSize) {
    return rotation.stream()
        .filter(queue -> estimateCompetingSize(queue) >= minSize)
        .map(queue -> queue.tenantHash)
        .collect(Collectors.toUnmodifiableSet());
  }

  private int estimateCompetingSize(TenantQueue<E> queue) {
    return (int) Math.min(size, (long) queue.elements.size() * rotation.size());
  }
}
