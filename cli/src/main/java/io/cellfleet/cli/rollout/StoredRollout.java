package io.cellfleet.cli.rollout;

import java.util.Objects;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The JSON document in the bucket's object {@code rollout}.
 *
 * @param runId identifies the process that has written it
 * @param updateTime by that process's clock, in ISO 8601
 */
record StoredRollout(String runId, String updateTime, RolloutRecord record) {
  StoredRollout {
    Objects.requireNonNull(record);
  }

  /** Returns nothing for a null or malformed {@code document}, which a new rollout replaces. */
  static Optional<StoredRollout> parseDocument(JsonNode document) {
    try {
      return document.isObject()
          ? Optional.of(JsonMapper.shared().treeToValue(document, StoredRollout.class))
          : Optional.empty();
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  JsonNode toJson() {
    return JsonMapper.shared().valueToTree(this);
  }
}
