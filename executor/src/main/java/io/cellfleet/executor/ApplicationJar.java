package io.cellfleet.executor;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * A JAR that stays open as long as the application is loaded. Thread-safe.
 *
 * <p>Invariant: its URLs read the open file, also after a deploy has renamed another JAR to its
 * path. Those of the JDK would open that path again.
 */
final class ApplicationJar extends JarFile {
  private final URI location;
  private final URLStreamHandler handler =
      new URLStreamHandler() {
        @Override
        protected URLConnection openConnection(URL url) throws IOException {
          return new EntryConnection(url);
        }
      };

  ApplicationJar(Path path) throws IOException {
    super(path.toFile(), /* verify= */ true, OPEN_READ, runtimeVersion());
    location = path.toUri();
  }

  /** Returns the URL of the entry {@code name}, or null if there is none. */
  @Nullable URL findResource(String name) {
    if (getJarEntry(name) == null) {
      return null;
    }
    try {
      String encodedPath = new URI(null, null, "/" + name, null).toASCIIString();
      return URL.of(new URI("jar:" + location + "!" + encodedPath), handler);
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException(
          "Entry '%s' of %s has no URL".formatted(name, location), e);
    }
  }

  /** Does nothing, because a library may close the file that a connection gives it. */
  @Override
  public void close() {}

  private final class EntryConnection extends JarURLConnection {
    EntryConnection(URL url) throws MalformedURLException {
      super(url);
    }

    @Override
    public void connect() throws IOException {
      var _ = getJarEntry();
    }

    @Override
    public JarFile getJarFile() {
      return ApplicationJar.this;
    }

    @Override
    public JarEntry getJarEntry() throws IOException {
      String name = getEntryName();
      JarEntry entry = name == null ? null : ApplicationJar.this.getJarEntry(name);
      if (entry == null) {
        throw new FileNotFoundException("No JAR entry has the URL " + url);
      }
      return entry;
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return ApplicationJar.this.getInputStream(getJarEntry());
    }

    @Override
    public long getContentLengthLong() {
      try {
        return getJarEntry().getSize();
      } catch (IOException _) {
        return -1;
      }
    }
  }
}
