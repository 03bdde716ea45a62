package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredMap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReverseScanTest {
  record Keys(List<Long> keys) {}

  record Page(long fromKey, long toKey, int limit) {}

  @Cell("feed")
  record Feed(CellContext context) {
    /** Also writes the states whose keys are next to those of the map. */
    @Command
    public void addPosts(Keys posts) {
      posts.keys().forEach(key -> openPosts().put(key, "post"));
      context.openMap("post", Long.class, String.class).put(1L, "other");
      context.openMap("posts", String.class, String.class).put("a", "other");
      context.openValue("posts", String.class, "").set("other");
    }

    @Command
    public Keys replaceLastPost(Keys posts) {
      openPosts().remove(openPosts().scanLast(1).getFirst().key());
      addPosts(posts);
      return listKeys(openPosts().scanLast(10));
    }

    @Command
    public Keys restartFeed(Keys posts) {
      context.deleteCell();
      addPosts(posts);
      return listKeys(openPosts().scanLast(10));
    }

    @Query
    public Keys listLast(Page page) {
      return listKeys(openPosts().scanLast(page.limit()));
    }

    @Query
    public Keys listBefore(Page page) {
      return listKeys(openPosts().scanBefore(page.toKey(), page.limit()));
    }

    @Query
    public Keys listRange(Page page) {
      return listKeys(openPosts().scanRangeDescending(page.fromKey(), page.toKey(), page.limit()));
    }

    private StoredMap<Long, String> openPosts() {
      return context.openMap("posts", Long.class, String.class);
    }

    private static Keys listKeys(List<StoredMap.Entry<Long, String>> entries) {
      return new Keys(entries.stream().map(StoredMap.Entry::key).toList());
    }
  }

  private final TestCell<Feed> feed = new TestFleet(Feed.class).getCell(Feed.class, "a");

  @BeforeEach
  void addPosts() {
    feed.callMethod(Feed::addPosts, new Keys(List.of(2L, Long.MIN_VALUE, Long.MAX_VALUE, -1L, 5L)));
  }

  @Test
  void scansOnlyItsOwnEntriesInDescendingOrder() {
    assertThat(feed.callMethod(Feed::listLast, new Page(0, 0, 10)).keys())
        .containsExactly(Long.MAX_VALUE, 5L, 2L, -1L, Long.MIN_VALUE);
    assertThat(feed.callMethod(Feed::listBefore, new Page(0, 5, 2)).keys())
        .containsExactly(2L, -1L);
    assertThat(feed.callMethod(Feed::listRange, new Page(-1, 5, 10)).keys())
        .containsExactly(2L, -1L);
    assertThat(feed.callMethod(Feed::listRange, new Page(5, -1, 10)).keys()).isEmpty();
  }

  @Test
  void scanReflectsEarlierWritesOfTheCommand() {
    assertThat(feed.callMethod(Feed::replaceLastPost, new Keys(List.of(3L))).keys())
        .containsExactly(5L, 3L, 2L, -1L, Long.MIN_VALUE);
    assertThat(feed.callMethod(Feed::restartFeed, new Keys(List.of(4L))).keys())
        .containsExactly(4L);
  }
}
