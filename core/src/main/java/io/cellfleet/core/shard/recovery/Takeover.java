package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import io.cellfleet.core.log.LogClient;
import io.cellfleet.core.log.SealedLogs;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.segment.LogContent;
import io.cellfleet.core.storage.segment.LogSealer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Stops the logs that one version of a lease names, and reads the incarnation's records from them.
 * Creating it changes nothing, so that can be done on mere suspicion.
 *
 * <p>Invariant: the records count only if this very version is fenced. A later one may name other
 * logs, and may have let their writers drop records.
 */
public final class Takeover {
  private final Versioned<Lease> version;
  private final LogClient logClient;
  private final SealedLogs sealedLogs;
  private final Map<LogDescriptor, Supplier<CompletableFuture<LogContent>>> writtenLogs =
      new LinkedHashMap<>();

  Takeover(Versioned<Lease> version, LogClient logClient, SealedLogs sealedLogs) {
    this.version = version;
    this.logClient = logClient;
    this.sealedLogs = sealedLogs;
    for (WrittenLog written : version.value().getWrittenLogsList()) {
      if (version.value().getLogsList().contains(written.getLog())) {
        LogSealer sealer = sealedLogs.createSealer(written.getLog());
        // After an earlier attempt the log ends in seals, above which the faster way would add
        // more.
        Supplier<CompletableFuture<LogContent>> sealing =
            version.value().getState() == LeaseState.LIVE
                ? sealer.prepareSealing(written)
                : sealer::sealAndRead;
        writtenLogs.put(
            written.getLog(),
            Suppliers.memoize(() -> sealedLogs.findContent(written.getLog()).orElseGet(sealing)));
      }
    }
  }

  Versioned<Lease> getVersion() {
    return version;
  }

  /**
   * Stops {@code log} from accepting this incarnation's records, and returns those that it has. If
   * a peer writes the log and answers, it fences only this client. Otherwise the log is sealed,
   * which stops it for all clients but needs no cooperation from the writer.
   */
  CompletableFuture<List<LogRecord>> stopAndRead(LogDescriptor log) {
    String incarnation = version.value().getIncarnation();
    Supplier<CompletableFuture<LogContent>> sealing = writtenLogs.get(log);
    if (sealing != null) {
      return sealing.get().thenApply(content -> content.listRecords(incarnation));
    }
    return logClient
        .fenceClient(log.getWriter(), incarnation)
        .thenCompose(records ->
            records.isPresent()
                ? completedFuture(records.get())
                : sealedLogs.fetchRecords(log, incarnation));
  }

  /** Lets the recoveries of other nodes use what is read here, now that the version is fenced. */
  void shareLogs() {
    writtenLogs.forEach((log, sealing) -> {
      if (log.getNumber() > 0) {
        sealedLogs.shareContent(log, sealing.get());
      }
    });
  }
}
