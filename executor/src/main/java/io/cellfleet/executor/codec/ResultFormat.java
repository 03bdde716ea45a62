package io.cellfleet.executor.codec;

import io.cellfleet.core.proto.CellRequest;

/**
 * How a client wants a result encoded.
 *
 * @param quotesDecimals whether each {@code BigDecimal} is a JSON string
 * @param writesNulls whether each empty {@code Optional} is null, instead of being omitted
 */
public record ResultFormat(boolean quotesDecimals, boolean writesNulls) {
  public static final ResultFormat DEFAULT = new ResultFormat(false, false);

  public static ResultFormat fromRequest(CellRequest request) {
    return new ResultFormat(request.getQuoteDecimals(), request.getExplicitNulls());
  }
}
