package io.cellfleet.client.jackson.databind;

/** Replaces the class of Jackson 2. */
public final class PropertyNamingStrategies {
  public static final class SnakeCaseStrategy {}

  private PropertyNamingStrategies() {}
}
