package io.cellfleet.server.http;

import io.cellfleet.server.reload.ReloadingFile;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate of the cell and admin listeners, reloaded when the content of its files changes.
 * Established connections keep their certificate.
 *
 * <p>Thread-safe.
 */
public final class ApiCertificate implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiCertificate.class);

  private final ReloadingFile<PemFiles, SslContext> context;

  private volatile @Nullable PemFiles loadedFiles;

  /** Reads both files, or throws an exception that names the invalid one. */
  public ApiCertificate(Path certificateFile, Path keyFile) throws IOException {
    context =
        new ReloadingFile<>(
            "certificate",
            certificateFile,
            () -> PemFiles.readFiles(certificateFile, keyFile),
            this::loadFiles);
  }

  /** Refuses to replace a valid certificate with one that has expired or is not yet valid. */
  private SslContext loadFiles(PemFiles files) throws IOException {
    SslContext newContext = files.buildServerContext();
    Optional<String> validityError = files.findValidityError();
    PemFiles previous = loadedFiles;
    if (validityError.isPresent() && previous != null && previous.findValidityError().isEmpty()) {
      throw new IOException(validityError.get());
    }
    // No error otherwise: this host's clock may be wrong, and the node can still serve its peers.
    validityError.ifPresent(LOG::warn);
    loadedFiles = files;
    return newContext;
  }

  SslHandler createHandler(Channel channel) {
    // Unlike with newHandler(), Netty then checks record headers itself and recognizes plain HTTP.
    return new SslHandler(context.getValue().newEngine(channel.alloc()));
  }

  void reloadIfChanged() {
    context.reloadIfChanged();
  }

  @Override
  public void close() {
    context.close();
  }
}
