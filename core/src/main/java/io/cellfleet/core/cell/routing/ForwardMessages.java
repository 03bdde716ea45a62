package io.cellfleet.core.cell.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import java.io.IOException;
import java.util.OptionalInt;

/** Lets a node's host recognize and refuse a forwarded request without decoding it. */
public final class ForwardMessages {
  /** Answers that the attempt has not run and never will. */
  public static final ByteString OVERLOAD_RESPONSE =
      encodeAnswer(
          CellErrors.buildResponse(
              ErrorKind.OVERLOADED,
              "overloaded",
              "The cell's owner has too little CPU time for further requests"));

  private ForwardMessages() {}

  /** Returns the hash of the tenant, if the encoded {@code peerRequest} is a request for a cell. */
  public static OptionalInt findTenantHash(ByteString peerRequest) {
    CodedInputStream input = peerRequest.newCodedInput();
    try {
      return skipToField(input, PeerRequest.FORWARD_FIELD_NUMBER)
          ? OptionalInt.of(readTenantHash(input))
          : OptionalInt.empty();
    } catch (IOException e) {
      return OptionalInt.empty(); // The node answers a malformed request.
    }
  }

  /** Relies on the order of field numbers. With another order, the result only harms fairness. */
  private static int readTenantHash(CodedInputStream input) throws IOException {
    int _ = input.pushLimit(input.readRawVarint32());
    if (!skipToField(input, ForwardRequest.REQUEST_FIELD_NUMBER)) {
      return 0;
    }
    int forwardLimit = input.pushLimit(input.readRawVarint32());
    if (skipToField(input, CellRequest.TENANT_HASH_FIELD_NUMBER)) {
      return input.readFixed32();
    }
    input.popLimit(forwardLimit);
    long cellHash =
        skipToField(input, ForwardRequest.CELL_HASH_FIELD_NUMBER) ? input.readFixed64() : 0;
    return Tenants.selectHash(/* declaredHash= */ 0, cellHash);
  }

  /** Returns false if the current message has no further field with {@code fieldNumber}. */
  private static boolean skipToField(CodedInputStream input, int fieldNumber) throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
        return true;
      }
      input.skipField(tag);
    }
    return false;
  }

  static ByteString encodeAnswer(CellResponse response) {
    return PeerResponse.newBuilder()
        .setForward(ForwardResponse.newBuilder().setResponse(response))
        .build()
        .toByteString();
  }
}
