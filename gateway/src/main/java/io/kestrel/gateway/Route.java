package io.kestrel.gateway;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** An operation of the API. {@code template} is its path as OpenAPI writes it. */
record Route(
    String method, String template, Pattern pathPattern, List<String> queryNames, Handler handler) {
  interface Handler {
    Response handleCall(HttpCall call) throws IOException, InterruptedException;
  }

  static Route create(String method, String template, Handler handler, String... queryNames) {
    return new Route(
        method,
        template,
        Pattern.compile(template.replaceAll("\\{(\\w+)}", "(?<$1>[^/]+)")),
        List.of(queryNames),
        handler);
  }
}
