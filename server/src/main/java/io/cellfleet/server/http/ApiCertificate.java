package io.cellfleet.server.http;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate of the cell and admin listeners, reloaded when the content of its files changes.
 *
 * <p>Invariant: new connections use the last pair of files that was valid, so a renewal that is
 * half written interrupts nothing. Established connections keep their certificate.
 *
 * <p>Thread-safe. A background thread makes all reads after the first.
 */
public final class ApiCertificate implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiCertificate.class);

  /**
   * Polling, because a file watch misses the symbolic link swap that renews a Kubernetes secret.
   */
  private static final long POLL_INTERVAL_SECONDS = 2;

  private final Path certificateFile;
  private final Path keyFile;
  private final ScheduledExecutorService poller;
  private volatile SslContext context;
  private PemFiles loadedFiles;
  private String reportedFailure = "";

  /** Reads both files, or throws an exception that names the invalid one. */
  public ApiCertificate(Path certificateFile, Path keyFile) throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    loadedFiles = PemFiles.readFiles(certificateFile, keyFile);
    context = loadedFiles.buildServerContext();
    poller =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("certificate-poller").factory());
    var _ =
        poller.scheduleWithFixedDelay(
            this::reloadIfChanged, POLL_INTERVAL_SECONDS, POLL_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  SslHandler createHandler(Channel channel) {
    // Unlike with newHandler(), Netty then checks record headers itself and recognizes plain HTTP.
    return new SslHandler(context.newEngine(channel.alloc()));
  }

  synchronized void reloadIfChanged() {
    try {
      PemFiles files = PemFiles.readFiles(certificateFile, keyFile);
      if (!files.equals(loadedFiles)) {
        context = files.buildServerContext();
        loadedFiles = files;
        LOG.atInfo()
            .addKeyValue("event", "certificate_reload")
            .log("Loaded the new certificate in {}", certificateFile);
      }
      reportedFailure = "";
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(reportedFailure)) {
        reportedFailure = e.toString();
        LOG.atWarn()
            .addKeyValue("event", "certificate_reload_failure")
            .log("The previous certificate stays in use: {}", e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    poller.shutdown();
  }
}
