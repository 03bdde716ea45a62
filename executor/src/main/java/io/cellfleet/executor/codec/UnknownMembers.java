package io.cellfleet.executor.codec;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored members that a record's class does not declare, for each record instance that one
 * transaction has decoded. They follow the instance to any key or list index at which it is stored.
 *
 * <p>Owned by the transaction's thread.
 */
public final class UnknownMembers {
  record Member(String name, ByteString json) {}

  /** Compares keys by identity, and does not retain the records that cell code has discarded. */
  private final Map<Object, List<Member>> membersByRecord =
      new MapMaker().concurrencyLevel(1).initialCapacity(2).weakKeys().makeMap();

  void putMembers(Object record, List<Member> members) {
    membersByRecord.put(record, members);
  }

  /** Returns null if {@code record} was not decoded from state. */
  @Nullable List<Member> findMembers(Object record) {
    return membersByRecord.get(record);
  }
}
