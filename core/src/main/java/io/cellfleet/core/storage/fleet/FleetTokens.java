package io.cellfleet.core.storage.fleet;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  public static final List<String> VARIABLES =
      List.of("CELLFLEET_API_TOKEN", "CELLFLEET_ADMIN_TOKEN", "CELLFLEET_METRICS_TOKEN");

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

  /** Returns why these tokens must not be used on {@code location}, which has {@code storedId}. */
  public Optional<String> findMismatch(String location, Optional<String> storedId) {
    return idsByVariable.entrySet().stream()
        .filter(token -> !storedId.equals(Optional.of(token.getValue())))
        .findFirst()
        .map(token ->
            "%s is a token of fleet %s, but %s %s"
                .formatted(
                    token.getKey(),
                    token.getValue(),
                    location,
                    storedId
                        .map(id -> "holds fleet " + id + ". Check --bucket and the tokens")
                        .orElse(
                            "has no fleet id. Check --bucket. If it is a backup, run 'cellfleet init' on it: with --fleet-id if it replaces that fleet, and without for a separate one")));
  }
}
