package io.cellfleet.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Keeps each object in one file: a format version, the metadata as JSON, and the body.
 *
 * <p>A file's name is the SHA-256 of its key, so no key text reaches the file system. Invariant: a
 * file gets that name only after its content is synced, so a crash leaves either version whole.
 *
 * <p>After a failed sync of the directory, the files may differ from the index, and a later sync
 * may succeed without making them durable. Every later call therefore fails.
 */
final class DiskStorage implements ObjectStorage {
  private static final int FORMAT_VERSION = 1;
  private static final String OBJECT_SUFFIX = ".object";
  private static final String PARTIAL_SUFFIX = ".partial-object";

  private final Path directory;
  private final FileChannel lockFile;

  /** Stays open, so that a sync after a rename needs no file descriptor. */
  private final FileChannel directoryChannel;

  private volatile @Nullable IOException syncFailure;

  DiskStorage(Path directory) throws IOException {
    this(directory, openDirectory(directory.toAbsolutePath()));
  }

  /** Takes ownership of {@code directoryChannel}. */
  DiskStorage(Path directory, FileChannel directoryChannel) throws IOException {
    this.directory = directory.toAbsolutePath();
    this.directoryChannel = directoryChannel;
    lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      close();
      throw new IOException("Another store process is using directory " + directory);
    }
  }

  @Override
  public List<ObjectMetadata> recoverObjects() throws IOException {
    List<ObjectMetadata> objects = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (file.toString().endsWith(OBJECT_SUFFIX)) {
          objects.add(readMetadata(file));
        } else if (file.toString().endsWith(PARTIAL_SUFFIX)) {
          Files.delete(file);
        }
      }
    }
    // The previous process may have ended between a rename and its sync.
    syncEntries();
    return objects;
  }

  private static ObjectMetadata readMetadata(Path file) throws IOException {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      int version = input.readInt();
      checkArgument(
          version == FORMAT_VERSION, "format version=%s, expected %s", version, FORMAT_VERSION);
      ObjectMetadata metadata =
          JsonMapper.shared().readValue(input.readUTF(), ObjectMetadata.class);
      checkArgument(
          input.available() == metadata.size(),
          "body size=%s, expected %s",
          input.available(),
          metadata.size());
      return metadata;
    } catch (IOException | IllegalArgumentException | JacksonException e) {
      throw new IOException("Cannot read object file " + file, e);
    }
  }

  @Override
  public void writeObject(ObjectMetadata metadata, ByteBuf body) throws IOException {
    checkUsable();
    ByteBuf header = Unpooled.buffer();
    try (ByteBufOutputStream output = new ByteBufOutputStream(header)) {
      output.writeInt(FORMAT_VERSION);
      output.writeUTF(JsonMapper.shared().writeValueAsString(metadata));
    }
    Path partialFile = resolveFile(metadata.key(), PARTIAL_SUFFIX);
    try (FileChannel file =
        FileChannel.open(
            partialFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      for (ByteBuf part : List.of(header, body.duplicate())) {
        while (part.isReadable()) {
          part.readBytes(file, part.readableBytes());
        }
      }
      file.force(false);
    } catch (IOException e) {
      Files.deleteIfExists(partialFile);
      throw e;
    }
    Files.move(
        partialFile, resolveFile(metadata.key(), OBJECT_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
    syncEntries();
  }

  @Override
  public ByteBuf readObject(ObjectMetadata metadata, int offset, int length) throws IOException {
    checkUsable();
    ByteBuf range = RequestBody.ALLOCATOR.directBuffer(length, length);
    try (FileChannel file = FileChannel.open(resolveFile(metadata.key(), OBJECT_SUFFIX))) {
      file.position(file.size() - metadata.size() + offset);
      while (range.isWritable()) {
        if (range.writeBytes(file, range.writableBytes()) < 0) {
          throw new EOFException("The file of key=" + metadata.key() + " is truncated");
        }
      }
      return range.retain();
    } finally {
      range.release();
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    checkUsable();
    Files.delete(resolveFile(key, OBJECT_SUFFIX));
  }

  @Override
  public void syncDeletions() throws IOException {
    syncEntries();
  }

  private void syncEntries() throws IOException {
    try {
      directoryChannel.force(true);
    } catch (IOException failure) {
      syncFailure = failure;
    }
    checkUsable();
  }

  private void checkUsable() throws IOException {
    if (syncFailure != null) {
      throw new IOException(
          "A sync of directory %s has failed; restart the store".formatted(directory), syncFailure);
    }
  }

  private static FileChannel openDirectory(Path path) throws IOException {
    createDirectoryDurably(path);
    return FileChannel.open(path);
  }

  private Path resolveFile(String key, String suffix) {
    return directory.resolve(Hashing.sha256().hashString(key, UTF_8) + suffix);
  }

  private static void createDirectoryDurably(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDirectoryDurably(parent);
      Files.createDirectories(path);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    try (directoryChannel) {
      lockFile.close();
    }
  }
}
