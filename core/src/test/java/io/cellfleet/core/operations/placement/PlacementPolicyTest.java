package io.cellfleet.core.operations.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.cellfleet.core.cluster.membership.CapacityWeight;
import io.cellfleet.core.operations.placement.PlacementPolicy.PlannedMove;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is its name and its attributes. Every shard has a share of 1/64, and the mean is 16. */
class PlacementPolicyTest {
  private static final ShardId SHARD_ID = new ShardId(64);
  private static final double MEAN_SHARE = 0.25;

  private final PlacementPolicy policy = new PlacementPolicy(800);

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lowest share           | rate=10   | a; b shards=14                          | false | b
          newer version          | rate=10   | a shards=2; b newer                     | false | b
          same zone              | rate=10   | a shards=15 other-zone; b               | false | b
          emptier other zone     | rate=10   | a shards=14 other-zone; b               | false | a
          newer before same zone | rate=10   | a newer other-zone; b shards=14         | false | a
          overflow               | rate=10   | a; b newer shards=20                    | false | a
          oldest successor       | rate=10   | a newer shards=0 age=5; b newer shards=4 | false | b
          hot for a new node     | rate=200  | a newer shards=0 age=1; b               | false | b
          hot for a slow node    | rate=400  | a shards=2 slow; b                      | false | b
          hot for every node     | rate=9000 | a shards=2 rate=5000; b shards=20       | false | b
          no return              | left:a    | a shards=0; b shards=19                 | false | b
          return before overflow | left:a    | a shards=0; b shards=20                 | false | a
          far above the limit    | left:a    | a shards=0; b shards=30                 | false | a
          all overflow           | left:a    | a shards=24; b shards=30                | false | a
          only a former owner    | left:a    | a                                       | false | a
          waits for the transfer | rate=10   | a shards=3 age=1 inbound=3; b           | false | none
          urgent                 | rate=10   | a shards=3 age=1 inbound=3; b           | true  | b
          full weight            | rate=10   | a shards=3 inbound=3; b                 | false | a
          """)
  void plansDrain(String name, String shard, String peers, boolean urgent, String expected) {
    List<NodeLoad> targets = parseNodes(peers);
    var successor = PlacementPolicy.chooseSuccessor(MEAN_SHARE, targets, List.of(""), 0);
    assertTarget(
        name,
        policy.planDrain(parseShard(shard), targets, MEAN_SHARE, successor, urgent),
        expected);
  }

  @ParameterizedTest
  @CsvSource({"0,c", "1,b", "2,a", "3,none"})
  void matchesDrainsWithSuccessorsInTheirZonesFirst(int drainIndex, String expected) {
    List<NodeLoad> peers =
        parseNodes(
            "a newer shards=0 age=9 zone=x; b newer shards=0 age=5 zone=y; c newer shards=0 age=1 zone=y");
    assertThat(
            PlacementPolicy.chooseSuccessor(
                    MEAN_SHARE, peers, List.of("z", "y", "x", "x"), drainIndex)
                .map(PlacementPolicy.Successor::incarnation)
                .orElse("none"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0,b", "1,a", "2,none"})
  void givesConcurrentDrainsDifferentSuccessors(int drainIndex, String expected) {
    List<NodeLoad> peers = parseNodes("a newer shards=0 age=5; b newer shards=0 age=9; c newer");
    assertThat(
            PlacementPolicy.chooseSuccessor(MEAN_SHARE, peers, List.of("", "", ""), drainIndex)
                .map(PlacementPolicy.Successor::incarnation)
                .orElse("none"))
        .isEqualTo(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new owner      | s rate=10300 age=4 | rate=10000         | a age=30; b; c rate=4000 | b
          slow owner     | s rate=1300 slow   | rate=1000          | a slow; b                | b
          equal weights  | s rate=10300       | rate=10000         | a rate=0                 | none
          two hot shards | s rate=10300       | rate=5000          | a                        | a
          not hot        | s rate=1000 age=1  | rate=700           | a                        | none
          new fleet      | s rate=10300 age=4 | rate=10000         | a age=6                  | none
          no return      | s rate=1300 slow   | rate=1000 left:a   | a                        | none
          no memory      | s rate=1300 slow   | rate=1000          | a spare=0                | none
          three owners   | s rate=1300 slow   | rate=1000 left:x left:y left:z | a            | none
          """)
  void plansOffload(String name, String source, String shard, String peers, String expected) {
    assertTarget(
        name,
        policy.planOffload(parseNode(source), List.of(parseShard(shard)), parseNodes(peers)),
        expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lowest share       | s shards=20 | rate=10  | a shards=14; b shards=12 | b
          same zone          | s shards=20 | rate=10  | a shards=12 other-zone; b shards=13 | b
          within tolerance   | s shards=17 | rate=10  | a shards=15              | none
          surge successor    | s shards=20 | rate=10  | a shards=0 newer age=30  | none
          abandoned surge    | s shards=20 | rate=10  | a shards=0 newer age=120 | a
          no return          | s shards=20 | left:a   | a shards=0               | none
          full target        | s shards=20 | rate=10  | a shards=14 spare=0      | none
          justified eviction | s shards=20 | rate=10  | a shards=8 spare=0       | a
          hot for a new node | s shards=20 | rate=250 | a shards=0 age=1 rate=0  | none
          """)
  void plansBalance(String name, String source, String shard, String peers, String expected) {
    assertTarget(
        name,
        policy.planBalance(
            parseNode(source), List.of(parseShard(shard)), parseNodes(peers), MEAN_SHARE),
        expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          empty canary     | a newer shards=0 age=1; b; c | a
          half of the mean | a newer shards=8; b; c       | none
          two newer nodes  | a newer shards=0; b newer; c | none
          """)
  void plansCanary(String name, String peers, String expected) {
    assertTarget(
        name,
        policy.planCanary(parseNode("s"), List.of(parseShard("rate=10")), parseNodes(peers)),
        expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lowest share  | rate=10 | a; b shards=14       | b
          newer version | rate=10 | a shards=2; b newer  | b
          no return     | left:a  | a                    | none
          no memory     | rate=10 | a spare=0; b spare=0 | none
          """)
  void plansEvacuation(String name, String shard, String peers, String expected) {
    assertTarget(
        name,
        policy.planEvacuation(List.of(parseShard(shard)), parseNodes(peers), MEAN_SHARE),
        expected);
  }

  @ParameterizedTest
  @CsvSource({"9,''", "10,a", "25,ab", "60,abc"})
  void evacuatesAtMostOneTenthOfTheFleet(int nodeCount, String expected) {
    assertThat(
            String.join(
                "", PlacementPolicy.selectEvacuatedNodes(Stream.of("c", "a", "b"), nodeCount)))
        .isEqualTo(expected);
  }

  private static void assertTarget(String name, Optional<PlannedMove> plan, String expected) {
    assertThat(plan.map(move -> move.target().incarnation()).orElse("none"))
        .as(name)
        .isEqualTo(expected);
  }

  private static List<NodeLoad> parseNodes(String text) {
    return Splitter.on("; ").splitToStream(text).map(PlacementPolicyTest::parseNode).toList();
  }

  private static NodeLoad parseNode(String text) {
    List<String> tokens = Splitter.on(' ').splitToList(text);
    int ageSeconds = parseAttribute(tokens, "age=", 600);
    return new NodeLoad(
        tokens.getFirst(),
        ageSeconds,
        CapacityWeight.computeWeight(ageSeconds, tokens.contains("slow")),
        parseAttribute(tokens, "shards=", 16) * SHARD_ID.getShare(),
        parseAttribute(tokens, "rate=", 300),
        parseAttribute(tokens, "spare=", 1_000),
        tokens.contains("newer"),
        String.join("", listValues(tokens, "zone=")),
        tokens.contains("other-zone"),
        parseAttribute(tokens, "inbound=", 0));
  }

  private static ShardLoad parseShard(String text) {
    List<String> tokens = Splitter.on(' ').splitToList(text);
    return new ShardLoad(
        SHARD_ID, parseAttribute(tokens, "rate=", 10), 100, listValues(tokens, "left:"));
  }

  private static int parseAttribute(List<String> tokens, String prefix, int defaultValue) {
    return listValues(tokens, prefix).stream()
        .mapToInt(Integer::parseInt)
        .findFirst()
        .orElse(defaultValue);
  }

  private static List<String> listValues(List<String> tokens, String prefix) {
    return tokens.stream()
        .filter(token -> token.startsWith(prefix))
        .map(token -> token.substring(prefix.length()))
        .toList();
  }
}
