package muster.cli.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.client.read.ApiAccess;

/** Stands before a hub's API, so that a test can act between a command's requests. */
final class ApiProxy implements AutoCloseable {
  interface Route {
    /** The folder of the hub that is to answer. If it throws, the connection breaks. */
    Path hubFor(URI request) throws Exception;

    default String passedOn(URI request) {
      return request.toString();
    }
  }

  final Path access;
  private final HttpServer server;
  private final HttpClient client = HttpClient.newHttpClient();

  ApiProxy(Path folder, Route route) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> pass(exchange, route));
    server.start();
    access =
        Files.writeString(
            folder.resolve("proxy.json"),
            "{\"url\": \"http://127.0.0.1:%d\", \"token\": \"any\"}"
                .formatted(server.getAddress().getPort()));
  }

  private void pass(HttpExchange exchange, Route route) throws IOException {
    try (exchange) {
      ApiAccess hub = ApiAccess.read(route.hubFor(exchange.getRequestURI()));
      HttpResponse<byte[]> reply =
          client.send(
              HttpRequest.newBuilder(
                      URI.create(hub.url() + route.passedOn(exchange.getRequestURI())))
                  .method(
                      exchange.getRequestMethod(),
                      HttpRequest.BodyPublishers.ofByteArray(
                          exchange.getRequestBody().readAllBytes()))
                  .header("Authorization", "Bearer " + hub.token())
                  .build(),
              HttpResponse.BodyHandlers.ofByteArray());
      exchange.sendResponseHeaders(reply.statusCode(), reply.body().length);
      exchange.getResponseBody().write(reply.body());
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    client.close();
  }
}
