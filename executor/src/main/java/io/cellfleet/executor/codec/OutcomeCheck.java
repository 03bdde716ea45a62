package io.cellfleet.executor.codec;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Keeps a handler from consuming a result that has other members than its outcome. Immutable.
 *
 * <p>A result is stored with all its components, so each difference means that another version
 * wrote it. The handler may drop only a member that is null or that {@code @Replaces} names. It
 * reads a missing component as zero only if another version of that handler lacks it too. A new
 * handler inherits both from the other handlers of its result.
 */
public final class OutcomeCheck {
  public static final OutcomeCheck STRICT =
      new OutcomeCheck(
          ApplicationSchema.getDefaultInstance(), RecordedSchema.getDefaultInstance(), () -> {});

  private final Set<String> replacedPaths;
  private final Set<String> omissiblePaths;
  private final Runnable refusalListener;

  /**
   * Indexes the running version's {@code schema}, and the bucket's {@code recorded} one.
   *
   * @param refusalListener runs before each refusal, which a later {@code recorded} may not cause
   */
  public OutcomeCheck(ApplicationSchema schema, RecordedSchema recorded, Runnable refusalListener) {
    this.refusalListener = refusalListener;
    replacedPaths =
        ImmutableSet.copyOf(
            Iterables.concat(
                schema.getReplacedPathsList(), recorded.getAbandonedOutcomePathsList()));
    omissiblePaths = Set.copyOf(recorded.getOmissibleOutcomePathsList());
  }

  /**
   * Throws {@link InvalidArgumentException} if {@code resultType} would drop or invent a member of
   * {@code json}. The decoder reports a value of another type.
   *
   * @param outcomePath such as {@code cart.recordPayment().@outcome}
   */
  public void checkResult(String outcomePath, Class<?> resultType, ByteString json) {
    try (JsonParser parser = Json.openParser(json)) {
      checkValue(outcomePath, ValueCodec.forOutcome(resultType).getCodec(), parser);
    }
  }

  private void checkValue(String outcomePath, @Nullable TypeCodec codec, JsonParser parser) {
    switch (codec) {
      case RecordCodec record when parser.isExpectedStartObjectToken() ->
          checkRecord(outcomePath, record, parser);
      case SealedCodec sealed -> checkValue(outcomePath, sealed.findAlternative(parser), parser);
      case ListCodec list when parser.isExpectedStartArrayToken() -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          checkValue(outcomePath, list.elementCodec(), parser);
        }
      }
      case MapCodec map when parser.isExpectedStartObjectToken() ->
          Json.forEachMember(parser, _ -> checkValue(outcomePath, map.valueCodec(), parser));
      case null, default -> parser.skipChildren();
    }
  }

  private void checkRecord(String outcomePath, RecordCodec record, JsonParser parser) {
    String prefix = outcomePath + record.getPath() + ".";
    Set<String> storedNames = new HashSet<>();
    Json.forEachMember(
        parser,
        name -> {
          storedNames.add(name);
          RecordMember member = record.findMember(name);
          if (member != null) {
            checkValue(outcomePath, member.getCodec(), parser);
          } else if (record.isTypeMember(name)
              || parser.currentToken() == JsonToken.VALUE_NULL
              || replacedPaths.contains(prefix + name)) {
            parser.skipChildren();
          } else {
            throw createRefusal(
                "The stored result has %s, which this application version lacks"
                    .formatted(prefix + name));
          }
        });
    for (RecordMember member : record.getMembers()) {
      if (!member.isOptional()
          && !storedNames.contains(member.getName())
          && !omissiblePaths.contains(prefix + member.getName())) {
        throw createRefusal(
            "The stored result lacks %s, which is not Optional in this application version"
                .formatted(prefix + member.getName()));
      }
    }
  }

  private InvalidArgumentException createRefusal(String message) {
    refusalListener.run();
    return new InvalidArgumentException(message);
  }
}
