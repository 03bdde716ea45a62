package io.cellfleet.core.storage.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import io.cellfleet.core.storage.state.CellId;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class ShardIdTest {
  @Property(seed = "1", tries = 200)
  void childrenPartitionTheirParentDownToOneHash(
      @ForAll @LongRange(max = (1L << CellId.HASH_BITS) - 1) long hash) {
    ShardId shard = ShardId.ROOT;
    while (shard.isSplittable()) {
      ShardId lower = shard.getChildren().getFirst();
      ShardId upper = shard.getChildren().getLast();
      assertThat(lower.getStartHash()).isEqualTo(shard.getStartHash());
      assertThat(lower.getEndHash()).isEqualTo(upper.getStartHash());
      assertThat(upper.getEndHash()).isEqualTo(shard.getEndHash());

      ShardId child = shard.getChildContaining(hash);
      assertThat(shard.getChildren())
          .filteredOn(id -> id.containsHash(hash))
          .containsExactly(child);
      assertThat(child.getParent()).isEqualTo(shard);
      assertThat(child.getShare()).isEqualTo(shard.getShare() / 2);
      assertThat(ShardId.parse(child.toString())).isEqualTo(child);
      shard = child;
    }
    assertThat(shard.getHashRange()).isEqualTo(Range.closedOpen(hash, hash + 1));
  }
}
