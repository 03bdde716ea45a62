package io.cellfleet.faults;

import java.time.Duration;

/**
 * Clients that record their responses and compare them with the cells' final state, without the
 * history checker. Each client index has its own thread.
 */
interface CheckedClients {
  int CLIENT_COUNT = 16;
  Duration ITERATION_INTERVAL = Duration.ofMillis(200);

  /** Sends one client's next commands. */
  void sendCommands(int clientIndex, int iteration) throws Exception;

  /** Runs after the faults have ended and all clients have stopped. */
  void checkFinalState() throws Exception;
}
