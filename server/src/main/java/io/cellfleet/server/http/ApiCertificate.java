package io.cellfleet.server.http;

import io.cellfleet.server.reload.ReloadingFile;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The certificate of the cell and admin listeners, reloaded when the content of its files changes.
 * Established connections keep their certificate.
 *
 * <p>Thread-safe.
 */
public final class ApiCertificate implements AutoCloseable {
  private final ReloadingFile<PemFiles, SslContext> context;

  /** Reads both files, or throws an exception that names the invalid one. */
  public ApiCertificate(Path certificateFile, Path keyFile) throws IOException {
    context =
        new ReloadingFile<>(
            "certificate",
            certificateFile,
            () -> PemFiles.readFiles(certificateFile, keyFile),
            PemFiles::buildServerContext);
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
