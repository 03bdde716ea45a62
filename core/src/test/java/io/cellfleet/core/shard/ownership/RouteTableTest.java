package io.cellfleet.core.shard.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RouteTableTest {
  @Property(seed = "1", tries = 300)
  void convergesToTheCurrentRoutesInAnyOrderOfHints(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    List<Route> current =
        new ArrayList<>(
            List.of(Route.newBuilder().setShard(ShardId.ROOT.bits()).setGeneration(1).build()));
    List<Route> hints = new ArrayList<>(current);
    for (int step = 0; step < 40; step++) {
      Route route = current.remove(random.nextInt(current.size()));
      if (random.nextBoolean()) {
        ShardId.of(route)
            .getChildren()
            .forEach(child -> current.add(route.toBuilder().setShard(child.bits()).build()));
      } else {
        current.add(
            route.toBuilder()
                .setGeneration(route.getGeneration() + 1)
                .setOwner("owner" + random.nextInt(5))
                .build());
      }
      hints.addAll(current);
    }
    Collections.shuffle(hints, random);

    var table = new RouteTable();
    hints.forEach(table::updateRoute);

    assertThat(table.getRoutes()).containsExactlyInAnyOrderElementsOf(current);
    assertThat(table.getUnownedShare())
        .isEqualTo(
            current.stream()
                .filter(route -> ShardOwner.of(route) instanceof ShardOwner.None)
                .mapToDouble(route -> ShardId.of(route).getShare())
                .sum());
    assertThat(Maps.toMap(table.getOwners(), table::getShare))
        .isEqualTo(
            current.stream()
                .filter(route -> ShardOwner.of(route) instanceof ShardOwner.Assigned)
                .collect(
                    Collectors.toMap(
                        Route::getOwner, route -> ShardId.of(route).getShare(), Double::sum)));
  }
}
