package io.cellfleet.core.storage.fleet;

import com.google.common.collect.ImmutableSortedMap;
import io.cellfleet.core.storage.fleet.FleetIdStore.StoredId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The fleet ids in a process's tokens, which have the form {@code cf_<id>_<secret>}. A token of any
 * other form has no id. An instance holds no secret.
 *
 * @param idsByVariable has an entry for each environment variable whose token has an id
 */
public record FleetTokens(SortedMap<String, String> idsByVariable) {
  public static final FleetTokens NONE = new FleetTokens(ImmutableSortedMap.of());

  private static final String API_VARIABLE = "CELLFLEET_API_TOKEN";
  private static final String ADMIN_VARIABLE = "CELLFLEET_ADMIN_TOKEN";

  public static final List<String> VARIABLES =
      List.of(API_VARIABLE, ADMIN_VARIABLE, "CELLFLEET_METRICS_TOKEN");

  public static final Pattern ID_FORMAT = Pattern.compile("[0-9a-f]{16}");

  /** Docker keeps the quotes of a value in an --env-file, and they must not disable the check. */
  private static final Pattern TOKEN_FORMAT =
      Pattern.compile("[\"']?cf_(?<id>" + ID_FORMAT + ")_.+");

  private static final int SECRET_BYTES = 32;

  /** Reads {@link #VARIABLES}, and the same names with {@code _SECONDARY}. */
  public static FleetTokens readEnvironment(Map<String, String> environment) {
    SortedMap<String, String> ids = new TreeMap<>();
    for (String primary : VARIABLES) {
      for (String variable : List.of(primary, primary + "_SECONDARY")) {
        Matcher token = TOKEN_FORMAT.matcher(environment.getOrDefault(variable, "").strip());
        if (token.matches()) {
          ids.put(variable, token.group("id"));
        }
      }
    }
    return new FleetTokens(ids);
  }

  public static String generateToken(String fleetId, RandomGenerator random) {
    byte[] secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    return "cf_" + fleetId + "_" + HexFormat.of().formatHex(secret);
  }

  /**
   * Returns why a node with {@code environment} must not listen beyond loopback. A client of such a
   * node could reach another fleet, and only a token with an id makes that fleet refuse it. A token
   * without an id is valid beside one that has it, so that a running fleet can rotate.
   */
  public static Optional<String> findMissingId(Map<String, String> environment) {
    Set<String> identified = readEnvironment(environment).idsByVariable().keySet();
    for (String primary : List.of(API_VARIABLE, ADMIN_VARIABLE)) {
      List<String> pair = List.of(primary, primary + "_SECONDARY");
      if (pair.stream().anyMatch(name -> !environment.getOrDefault(name, "").isBlank())
          && pair.stream().noneMatch(identified::contains)) {
        return Optional.of(
            "%s must be a token from 'cellfleet init'. To upgrade a running fleet, move the current token to %1$s_SECONDARY"
                .formatted(primary));
      }
    }
    return identified.isEmpty()
        ? Optional.of(
            "%s and %s must be set to the tokens that 'cellfleet init' prints"
                .formatted(API_VARIABLE, ADMIN_VARIABLE))
        : Optional.empty();
  }

  /** Returns why these tokens must not be used on {@code location}, which has {@code storedId}. */
  public Optional<String> findMismatch(String location, Optional<StoredId> storedId) {
    Optional<String> validId = storedId.filter(stored -> !stored.isCopy()).map(StoredId::getId);
    return idsByVariable.entrySet().stream()
        .filter(token -> !validId.equals(Optional.of(token.getValue())))
        .findFirst()
        .map(token ->
            "%s is a token of fleet %s, but %s %s"
                .formatted(token.getKey(), token.getValue(), location, describeBucket(storedId)));
  }

  private static String describeBucket(Optional<StoredId> storedId) {
    String advice =
        "run 'cellfleet init' on it: with --fleet-id if it replaces that fleet, and without for a separate one";
    if (storedId.isEmpty()) {
      return "has no fleet id. Check --bucket. If it is a backup, " + advice;
    }
    String id = storedId.get().getId();
    return storedId.get().isCopy()
        ? "is a copy of the bucket of fleet %s. Check --bucket and --endpoint. To use the copy, %s"
            .formatted(id, advice)
        : "holds fleet %s. Check --bucket and the tokens".formatted(id);
  }
}
