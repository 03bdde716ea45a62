package io.cellfleet.core.base.tenant;

import com.google.common.hash.Hashing;

/**
 * Assigns cells to tenants. A tenant is known by a 32-bit hash. Immutable.
 *
 * @param separator the cells whose ids are equal up to its first occurrence form one tenant,
 *     whatever their types. Any other cell is its own tenant, and so is every cell if it is empty
 */
public record Tenants(String separator) {
  /** Makes every cell its own tenant. */
  public static final Tenants PER_CELL = new Tenants("");

  /** Returns the {@code tenant_hash} of a request for the cell {@code id}. */
  public int computeDeclaredHash(String id) {
    int endIndex = separator.isEmpty() ? -1 : id.indexOf(separator);
    return endIndex < 0
        ? 0
        : Hashing.murmur3_32_fixed().hashUnencodedChars(id.substring(0, endIndex)).asInt();
  }

  /** Returns the hash of a cell's tenant, given the {@code tenant_hash} of a request for it. */
  public static int selectHash(int declaredHash, long cellHash) {
    return declaredHash != 0 ? declaredHash : (int) cellHash;
  }
}
