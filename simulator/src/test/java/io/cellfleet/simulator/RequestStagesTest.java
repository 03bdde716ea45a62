package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.routing.ClientResponse;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Checks that each kind of delay appears in its own stage. */
class RequestStagesTest {
  private final List<StageDurations> writes = new ArrayList<>();
  private final List<StageDurations> writesThatMetHandoff = new ArrayList<>();
  private String writerNodeId;
  private final FleetRun run = new FleetRun(0, RecordingNode::new);

  @Test
  void attributesUndisturbedWritesToStore() {
    writes.clear();
    run.queue.runFor(2 * Nanos.SECOND);

    assertThat(sumMicros(Stage.STORE))
        .isGreaterThan(writes.stream().mapToLong(StageDurations::sumMicros).sum() / 2);
    assertThat(List.of(Stage.FORWARD, Stage.LOG_HOP, Stage.CODE))
        .allMatch(stage -> sumMicros(stage) > 0);
    assertThat(List.of(Stage.RECOVERY, Stage.HANDOFF, Stage.READ_CHECK))
        .allMatch(stage -> sumMicros(stage) == 0);
  }

  @Test
  void attributesPauseOfWriterToWriterChangeAndRecovery() {
    run.fleet.findProcesses(this::isWriter).getFirst().getLoop().pause();
    List<NodeProcess> healthy = run.fleet.findProcesses(process -> !isWriter(process));
    writes.clear();

    Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> healthy);
    run.queue.runUntil(pending::isEmpty, 10 * Nanos.SECOND);

    assertThat(writes).anyMatch(write -> write.getMicros(Stage.WRITER_CHANGE) > 20_000);
    assertThat(writes).anyMatch(write -> write.getMicros(Stage.RECOVERY) > write.sumMicros() / 2);
  }

  @Test
  void attributesMoveOfShardsToHandoff() {
    NodeProcess drained = run.fleet.getProcesses().getFirst();
    drained
        .getLoop()
        .submit(() -> drained.getLoop().observeFuture(drained.getNode().drain(), _ -> {}));
    for (int round = 0; round < 10; round++) {
      run.clients.probeCells(Operation.Kind.WRITE, run.fleet::getProcesses);
      run.queue.runFor(100 * Nanos.MILLISECOND);
    }

    assertThat(writesThatMetHandoff)
        .isNotEmpty()
        .allMatch(
            write -> write.getMicros(Stage.HANDOFF) > 0 && write.getMicros(Stage.RECOVERY) == 0);
  }

  private boolean isWriter(NodeProcess process) {
    return process.getConfig().nodeId().equals(writerNodeId);
  }

  private long sumMicros(Stage stage) {
    return writes.stream().mapToLong(write -> write.getMicros(stage)).sum();
  }

  private final class RecordingNode extends ForwardingNode {
    RecordingNode(NodeConfig config, NodeEnvironment environment) {
      super(config, environment);
    }

    @Override
    public CompletableFuture<ClientResponse> handleClientRequest(
        ClientRequest request, long waitedNanos) {
      return super.handleClientRequest(request, waitedNanos)
          .thenApply(parts -> {
            CellResponse response = parts.toCellResponse();
            if (!response.getStages().getWriterNodeId().isEmpty()) {
              writerNodeId = response.getStages().getWriterNodeId();
              writes.add(StageDurations.decodeStages(response.getStages()));
              if (response.getMetHandoff()) {
                writesThatMetHandoff.add(writes.getLast());
              }
            }
            return parts;
          });
    }
  }
}
