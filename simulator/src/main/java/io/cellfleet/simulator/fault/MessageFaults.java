package io.cellfleet.simulator.fault;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.NodeProcess;
import java.util.function.Predicate;

/**
 * Starts faults that affect only selected messages of one process.
 *
 * @param probability the fraction of the selected messages that a fault affects
 */
record MessageFaults(FaultSchedule schedule, long durationNanos, double probability) {
  MessageFaults withProbability(double newProbability) {
    return new MessageFaults(schedule, durationNanos, newProbability);
  }

  void failPeerCalls(
      NodeProcess process, FaultKind kind, String description, Predicate<PeerRequest> filter) {
    startFault(
        process,
        kind,
        description,
        ByteString.class,
        bytes -> filter.test(Messages.parsePeerRequest(bytes)));
  }

  void failStoreRequests(
      NodeProcess process, FaultKind kind, String description, Predicate<StoreRequest> filter) {
    startFault(process, kind, description, StoreRequest.class, filter);
  }

  private <T> void startFault(
      NodeProcess process, FaultKind kind, String description, Class<T> type, Predicate<T> filter) {
    schedule.addFault(
        kind,
        process + " (" + description + ") probability=" + probability,
        durationNanos,
        process.getFaults().startFault(kind, probability, type, filter));
  }
}
