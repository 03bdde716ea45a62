package io.cellfleet.server.http;

import com.google.common.io.Resources;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.CellMethod;
import io.cellfleet.executor.Empty;
import io.cellfleet.executor.MethodKind;
import io.cellfleet.executor.codec.DecimalQuoter;
import io.cellfleet.executor.codec.SchemaRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Describes an application's commands and queries in OpenAPI 3.0. The resource {@code
 * openapi-template.json} holds the parts that do not depend on the application. Equal applications
 * yield equal bytes.
 */
final class OpenApiDocument {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS).build();

  private OpenApiDocument() {}

  static byte[] encodeDocument(Application application) {
    ObjectNode document = readTemplate();
    var schemas = new SchemaRegistry();
    for (CellMethod method : application.listClientMethods()) {
      ObjectNode operation =
          document
              .withObjectProperty("paths")
              .putObject("/v1/cells/%s/{id}/%s".formatted(method.getTypeName(), method.getName()))
              .putObject(method.getKind() == MethodKind.COMMAND ? "post" : "get")
              .put("operationId", method.toString());
      operation.putArray("tags").add(method.getTypeName());
      describeRequest(operation, method, schemas);
      describeResponses(operation.putObject("responses"), method, schemas);
    }
    schemas.getSchemas().forEach(document.withObject("/components/schemas")::putPOJO);
    return MAPPER.writeValueAsBytes(document);
  }

  private static void describeRequest(
      ObjectNode operation, CellMethod method, SchemaRegistry schemas) {
    ArrayNode parameters =
        operation.putArray("parameters").addPOJO(createReference("parameters/id"));
    if (DecimalQuoter.findQuoter(method.getResultType()).isPresent()) {
      parameters.addPOJO(createReference("parameters/Cell-Decimals"));
    }
    if (method.getKind() == MethodKind.QUERY) {
      schemas.describeParameters(method.getArgumentType()).forEach(parameters::addPOJO);
      parameters.addPOJO(createReference("parameters/If-Match"));
      return;
    }
    for (String header : List.of("Idempotency-Key", "If-Match", "If-None-Match")) {
      parameters.addPOJO(createReference("parameters/" + header));
    }
    if (method.getArgumentType() != Empty.class) {
      putContent(
          operation.putObject("requestBody").put("required", true),
          schemas.describeType(method.getArgumentType()));
    }
  }

  private static void describeResponses(
      ObjectNode responses, CellMethod method, SchemaRegistry schemas) {
    ObjectNode success = responses.putObject("200").put("description", "The method's result.");
    for (String header :
        List.of("ETag", "Cell-Version", "Cell-Generation", "Cell-Owner", "Idempotent-Replayed")) {
      success.withObjectProperty("headers").putPOJO(header, createReference("headers/" + header));
    }
    putContent(success, schemas.describeType(method.getResultType()));
    if (method.getKind() == MethodKind.QUERY) {
      success.put(
          "description",
          "The query's result. With only text/event-stream in Accept, a stream of server-sent events whose data is each new result.");
      ObjectNode content = success.withObjectProperty("content");
      content.set(EventEncoder.CONTENT_TYPE, content.get("application/json"));
    }
    responses.putPOJO("409", createReference("responses/Rejection"));
    responses.putPOJO("412", createReference("responses/PreconditionFailed"));
    responses.putPOJO("default", createReference("responses/Error"));
  }

  private static void putContent(ObjectNode message, Map<String, Object> schema) {
    message.putObject("content").putObject("application/json").putPOJO("schema", schema);
  }

  private static Map<String, String> createReference(String component) {
    return Map.of("$ref", "#/components/" + component);
  }

  private static ObjectNode readTemplate() {
    try {
      return (ObjectNode)
          MAPPER.readTree(
              Resources.toByteArray(
                  Resources.getResource(OpenApiDocument.class, "openapi-template.json")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
