package io.kestrel.gateway;

import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;

/**
 * Limits the number of a request's header and trailer fields. Jetty limits only their bytes, and 8
 * KiB of one-letter fields take more heap than a connection's share.
 */
final class BoundedConnectionFactory extends HttpConnectionFactory {
  private static final int MAX_FIELD_COUNT = 200;

  private static final class BoundedConnection extends HttpConnection {
    BoundedConnection(HttpConfiguration configuration, Connector connector, EndPoint endPoint) {
      super(configuration, connector, endPoint);
    }

    @Override
    protected RequestHandler newRequestHandler() {
      return new RequestHandler() {
        private int fieldCount;

        @Override
        public void startRequest(String method, String uri, HttpVersion version) {
          fieldCount = 0;
          super.startRequest(method, uri, version);
        }

        @Override
        public void parsedHeader(HttpField field) {
          countField();
          super.parsedHeader(field);
        }

        @Override
        public void parsedTrailer(HttpField field) {
          countField();
          super.parsedTrailer(field);
        }

        private void countField() {
          if (++fieldCount > MAX_FIELD_COUNT) {
            throw new HttpException.RuntimeException(
                HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431,
                "the request has over %d header fields".formatted(MAX_FIELD_COUNT));
          }
        }
      };
    }
  }

  BoundedConnectionFactory(HttpConfiguration configuration) {
    super(configuration);
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint endPoint) {
    return configure(
        new BoundedConnection(getHttpConfiguration(), connector, endPoint), connector, endPoint);
  }
}
