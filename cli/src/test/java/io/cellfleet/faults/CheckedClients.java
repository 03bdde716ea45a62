package io.cellfleet.faults;

/**
 * Clients that record their responses and compare them with the cells' final state, without the
 * history checker. Each client index has its own thread.
 */
interface CheckedClients {
  int CLIENT_COUNT = 16;

  /** Sends one client's next commands. */
  void sendCommands(int clientIndex, int iteration) throws InterruptedException;

  /** Runs after the faults have ended and all clients have stopped. */
  void checkFinalState() throws Exception;
}
