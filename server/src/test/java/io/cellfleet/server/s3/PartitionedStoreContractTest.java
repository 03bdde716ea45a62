package io.cellfleet.server.s3;

import io.cellfleet.store.FaultSettings;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import io.cellfleet.store.Partitions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

final class PartitionedStoreContractTest extends S3Contract {
  @Override
  URI startServer(Path directory) throws IOException {
    List<URI> urls;
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var first = new ServerSocket(0, 1, loopback);
        var second = new ServerSocket(0, 1, loopback);
        var third = new ServerSocket(0, 1, loopback)) {
      urls =
          Stream.of(first, second, third)
              .map(socket -> URI.create("http://127.0.0.1:" + socket.getLocalPort()))
              .toList();
    }
    LocalStoreConfig config =
        LocalStoreConfig.createDefault().withFaults(new FaultSettings(0, 3, 1e9, 1e9));
    for (int index = 0; index < urls.size(); index++) {
      servers.register(
          LocalStore.start(
              config.withPort(urls.get(index).getPort()), new Partitions(urls, index)));
    }
    return urls.getLast();
  }
}
