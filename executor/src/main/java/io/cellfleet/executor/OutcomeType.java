package io.cellfleet.executor;

import com.google.protobuf.ByteString;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.RejectionException;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.executor.codec.OutcomeCheck;
import io.cellfleet.executor.codec.ResultFormat;
import io.cellfleet.executor.codec.ValueCodec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.List;
import java.util.Optional;

/**
 * The type of a handler's second parameter: {@code Outcome<R>}, or {@code List<Outcome<R>>} if
 * {@code gathered}.
 */
record OutcomeType(Class<?> resultType, boolean gathered) {
  /** The members of a problem document that an outcome reports. */
  private record Problem(String code, String detail) {}

  /** With nulls, a version in which a component is not Optional fails instead of reading a zero. */
  private static final ResultFormat RESULT_FORMAT =
      new ResultFormat(/* quotesDecimals= */ false, /* writesNulls= */ true);

  /** Throws {@link IllegalArgumentException} unless {@code parameter} is the type of an outcome. */
  static OutcomeType fromParameter(Type parameter) {
    Optional<Type> element = findTypeArgument(parameter, List.class);
    Type result = findTypeArgument(element.orElse(parameter), Outcome.class).orElse(null);
    if (!(result instanceof Class<?> resultType) || !isResultType(resultType)) {
      throw new IllegalArgumentException(
          "expected Outcome<R> or List<Outcome<R>> with a record R as the second parameter, got "
              + parameter.getTypeName());
    }
    var _ = ValueCodec.forOutcome(resultType);
    return new OutcomeType(resultType, element.isPresent());
  }

  /** Returns {@code T} if {@code type} is {@code rawType<T>}. */
  static Optional<Type> findTypeArgument(Type type, Class<?> rawType) {
    if (!(type instanceof ParameterizedType generic) || !generic.getRawType().equals(rawType)) {
      return Optional.empty();
    }
    Type argument = generic.getActualTypeArguments()[0];
    // Kotlin compiles a List<T> parameter to List<? extends T>.
    return Optional.of(
        argument instanceof WildcardType wildcard ? wildcard.getUpperBounds()[0] : argument);
  }

  static boolean isResultType(Class<?> type) {
    return type.isRecord() || (type.isInterface() && type.isSealed());
  }

  /**
   * Returns the JSON with which an outcome stores {@code result}.
   *
   * @throws RejectionException {@code result_too_large} if that exceeds the limit
   */
  static ByteString encodeResult(Class<?> resultType, Object result) {
    int[] byteCount = {0};
    return ValueCodec.forOutcome(resultType)
        .encodeResult(
            result,
            RESULT_FORMAT,
            partBytes -> {
              byteCount[0] += partBytes;
              if (byteCount[0] > Continuations.MAX_RESULT_BYTES) {
                throw new RejectionException(
                    "result_too_large",
                    "The result has more than %d bytes of JSON"
                        .formatted(Continuations.MAX_RESULT_BYTES));
              }
            });
  }

  /** Returns the second argument of the handler with the schema path {@code handlerPath}. */
  Object decodeOutcomes(List<StoredOutcome> outcomes, OutcomeCheck check, String handlerPath) {
    for (StoredOutcome outcome : outcomes) {
      if (outcome.hasResult()) {
        check.checkResult(
            handlerPath + SchemaPaths.OUTCOME_SUFFIX, resultType, outcome.getResult());
      }
    }
    return gathered
        ? outcomes.stream().map(this::decodeOutcome).toList()
        : decodeOutcome(outcomes.getFirst());
  }

  private Outcome<Object> decodeOutcome(StoredOutcome outcome) {
    return switch (outcome.getKindCase()) {
      case RESULT ->
          new Outcome.Success<>(
              ValueCodec.forOutcome(resultType).decodeValue(outcome.getResult(), "@outcome"));
      case PROBLEM -> {
        Problem problem =
            ValueCodec.forOutcome(Problem.class).decodeValue(outcome.getProblem(), "@outcome");
        yield new Outcome.Rejection<>(problem.code(), problem.detail());
      }
      case REJECTION ->
          new Outcome.Rejection<>(
              outcome.getRejection().getCode(), outcome.getRejection().getDetail());
      case FAILURE ->
          new Outcome.Failure<>(outcome.getFailure().getCode(), outcome.getFailure().getDetail());
      case KIND_NOT_SET -> throw new IllegalStateException("The outcome is still awaited");
    };
  }

  @Override
  public String toString() {
    return (gathered ? "List<Outcome<%s>>" : "Outcome<%s>").formatted(resultType.getSimpleName());
  }
}
