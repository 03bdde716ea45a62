package io.cellfleet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskStorageTest {
  @TempDir private Path directory;

  @Test
  void recoversObjectsAndKeepsAnyKeyInsideDirectory() throws IOException {
    List<String> keys = List.of("a", "a/b", "A", "..%2F..%2Fx", "%00", "lock", "k".repeat(1024));
    try (TestStore store = startStore()) {
      keys.forEach(key -> store.putObject(key, "replaced"));
      keys.forEach(key -> store.putObject(key, key));
      store.putObject("deleted", "x");
      store.sendRequest("DELETE", "/cellfleet/deleted", "");
    }
    Path partialFile = Files.writeString(directory.resolve("data/cellfleet/0.partial-object"), "x");

    try (TestStore store = startStore()) {
      assertThat(keys).allSatisfy(key -> assertThat(store.getObject(key).body()).isEqualTo(key));
      assertThat(store.getStatistics().get("objectCount").intValue()).isEqualTo(keys.size());
    }
    assertThat(partialFile).doesNotExist();
    assertThat(findObjectFiles())
        .hasSameSizeAs(keys)
        .allMatch(file -> file.getParent().equals(partialFile.getParent()));
  }

  @Test
  void refusesToStartWithTruncatedObjectFile() throws IOException {
    try (TestStore store = startStore()) {
      store.putObject("key", "body");
    }
    Path file = findObjectFiles().getFirst();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(channel.size() - 1);
    }

    assertThatThrownBy(this::startStore)
        .hasMessageContaining(file.toString())
        .hasRootCauseMessage("body size=3, expected 4");
  }

  @Test
  void servesNothingFromReplacedFileAfterFailedSyncOfDirectory() throws IOException {
    FileChannel directoryChannel = FileChannel.open(directory);
    var acknowledged = new ObjectMetadata("key", 5, "\"1\"", 0, Map.of());
    var replacement = new ObjectMetadata("key", 2, "\"2\"", 0, Map.of());
    try (var storage = new DiskStorage(directory, directoryChannel)) {
      storage.writeObject(acknowledged, Unpooled.wrappedBuffer(new byte[5]));
      directoryChannel.close();

      assertThatThrownBy(
              () -> storage.writeObject(replacement, Unpooled.wrappedBuffer(new byte[2])))
          .isInstanceOf(IOException.class);

      assertThatThrownBy(() -> storage.readObject(acknowledged, 0, 5))
          .hasMessageContaining("restart the store");
      assertThatThrownBy(() -> storage.deleteObject("key"))
          .hasMessageContaining("restart the store");
    }
    try (var storage = new DiskStorage(directory)) {
      assertThat(storage.recoverObjects()).containsExactly(replacement);
    }
  }

  private TestStore startStore() throws IOException {
    return new TestStore(
        LocalStoreConfig.createDefault().withDataDirectory(directory.resolve("data")));
  }

  private List<Path> findObjectFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(".object")).toList();
    }
  }
}
