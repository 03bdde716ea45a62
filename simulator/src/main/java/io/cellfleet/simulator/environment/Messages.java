package io.cellfleet.simulator.environment;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.util.List;
import java.util.Optional;

/** Describes requests and responses for the trace and for {@link StepFaults}. */
public final class Messages {
  private Messages() {}

  public static String describeRequest(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Get(String key) -> "GET " + key;
      case StoreRequest.GetRange(String key, long offset, int length) ->
          "GET %s offset=%d length=%d".formatted(key, offset, length);
      case StoreRequest.Create(String key, ByteString body) ->
          "CREATE %s bytes=%d".formatted(key, body.size());
      case StoreRequest.Replace(String key, ByteString body, String etag) ->
          "REPLACE %s bytes=%d if-match=%s".formatted(key, body.size(), etag);
      case StoreRequest.ListKeys(String prefix, String startAfter, String token) ->
          "LIST %s after=%s token=%s".formatted(prefix, startAfter, token);
      case StoreRequest.Delete(List<String> keys) -> "DELETE " + keys;
    };
  }

  static String describeResult(StoreResult result) {
    return result instanceof StoreResult.Found(ByteString body, String etag, _)
        ? "Found[bytes=%d, etag=%s]".formatted(body.size(), etag)
        : result.toString();
  }

  public static String describeResponse(CellResponse response) {
    CellReply reply = response.getReply();
    CellError error = response.getError();
    return response.hasReply()
        ? "%s version=%d generation=%d owner=%s"
            .formatted(
                reply.getRejected() ? "rejected" : "ok",
                reply.getVersion(),
                reply.getGeneration(),
                reply.getOwnerNodeId())
        : "%s %s: %s".formatted(error.getKind(), error.getCode(), error.getDetail());
  }

  /** Returns the operation and top-level prefix of a write, and nothing for a read. */
  public static Optional<String> classifyWrite(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Create create -> Optional.of("CREATE " + getPrefix(create.key()));
      case StoreRequest.Replace replace -> Optional.of("REPLACE " + getPrefix(replace.key()));
      case StoreRequest.Delete delete ->
          delete.keys().stream().findFirst().map(key -> "DELETE " + getPrefix(key));
      case StoreRequest.Get _, StoreRequest.GetRange _, StoreRequest.ListKeys _ -> Optional.empty();
    };
  }

  /** Returns the message type of a peer request. */
  public static String classifyPeerRequest(ByteString request) {
    return parsePeerRequest(request).getBodyCase().name();
  }

  public static PeerRequest parsePeerRequest(ByteString request) {
    try {
      return PeerRequest.parseFrom(request);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(
          "Cannot decode a peer request of " + request.size() + " bytes", e);
    }
  }

  /** Returns the key of a request for one object, and otherwise the empty string. */
  public static String getKey(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Get get -> get.key();
      case StoreRequest.GetRange range -> range.key();
      case StoreRequest.Create create -> create.key();
      case StoreRequest.Replace replace -> replace.key();
      case StoreRequest.ListKeys _, StoreRequest.Delete _ -> "";
    };
  }

  public static String getPrefix(String key) {
    return key.substring(0, key.indexOf('/') + 1);
  }
}
