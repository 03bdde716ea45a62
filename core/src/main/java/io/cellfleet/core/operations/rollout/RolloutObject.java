package io.cellfleet.core.operations.rollout;

/**
 * The bucket's object {@code rollout}.
 *
 * @param etag is empty if the object is absent
 * @param json the record of {@code cellfleet rollout}, which no node interprets, or {@code null}
 */
public record RolloutObject(String etag, String json) {
  static final RolloutObject ABSENT = new RolloutObject("", "null");
}
