package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.support.Json;

/** A complete HTTP response. */
record Response(int status, String contentType, byte[] body) {
  static final String JSON_TYPE = "application/json";

  static Response createJson(int status, Object value) {
    return new Response(status, JSON_TYPE, (Json.format(value) + "\n").getBytes(UTF_8));
  }

  static Response createXml(int status, String document) {
    return new Response(status, "application/xml", document.getBytes(UTF_8));
  }
}
