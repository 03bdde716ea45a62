package io.cellfleet.executor;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;

/** Its task is the first to use a class whose static initializer can block. */
@Cell("slow-initializer")
public record SlowInitializerCell(CellContext context) {
  /** If this system property is set, the initializer clears it and blocks until an interrupt. */
  static final String BLOCKING_PROPERTY = "cellfleet.test.blocksInitializer";

  public record Token(String text) {}

  private static final class TokenHolder {
    static final Token TOKEN = fetchToken();
  }

  @Command
  public void doNothing() {}

  @Task
  public static Token getToken(Token argument, TaskContext task) {
    return TokenHolder.TOKEN;
  }

  private static Token fetchToken() {
    try {
      Thread.sleep(System.clearProperty(BLOCKING_PROPERTY) == null ? 0 : Long.MAX_VALUE);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return new Token("token");
  }
}
