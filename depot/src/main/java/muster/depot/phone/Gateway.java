package muster.depot.phone;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.NetUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import muster.api.ApiJson;
import muster.api.PrivateJson;
import muster.client.unit.Unit;
import muster.depot.http.UnitServer;
import org.jspecify.annotations.Nullable;

/** A unit's server for phones. All that it keeps is in the unit's {@code phones/}. */
public final class Gateway implements Closeable {
  /**
   * Where and how it serves.
   *
   * @param forms their folder, which is made if it is missing
   * @param certificate a PEM chain. With none, or with no {@code key}, a self-signed one is made.
   * @param saveWait how long a phone waits for saved, before it is told to try again
   */
  public record Settings(
      InetSocketAddress address,
      Path forms,
      @Nullable Path certificate,
      @Nullable Path key,
      Duration saveWait) {}

  static final String FOLDER = "phones";

  private static final String ADDRESS_FILE = "gateway.json";

  /** A phone that walks out of range closes nothing. */
  private static final Duration SILENCE = Duration.ofMinutes(2);

  private final CarriedLists lists;
  private final PhoneConnections connections;
  private final UnitServer server;
  private final String url;

  /**
   * Starts serving. The lists that forms carry are read from {@code hub}.
   *
   * @throws BindException if the address cannot be used
   */
  public Gateway(Unit unit, Settings options, @Nullable Path hub, Consumer<String> log)
      throws IOException {
    InetSocketAddress address = options.address();
    Path folder = Files.createDirectories(unit.folder().path().resolve(FOLDER));
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    GatewayCertificate certificate = certificate(options, folder, log);
    if (!Files.exists(options.forms)) {
      FormFolder.create(options.forms);
      log.accept("Made " + options.forms + ", with forms for a road, a delivery and a casualty.");
    }
    CurrentForms forms = new CurrentForms(options.forms, log);
    forms.get().offered().stream()
        .map(form -> form.rules().objection(unit.roster()))
        .filter(Objects::nonNull)
        .forEach(why -> log.accept("warning: " + why));
    Submissions submissions =
        new Submissions(
            new UnitPhoneLog(unit), forms, unit.folder().path(), InstantSource.system());
    lists = new CarriedLists(folder.resolve("lists"), forms, hub, unit.folder().siteHub(), log);
    Devices devices = new Devices(unit.folder().path());
    connections = new PhoneConnections(devices);
    var routes =
        new OpenRosaRoutes(devices, connections, forms, lists, submissions, options.saveWait, log);
    try {
      server =
          new UnitServer(
              routes,
              address,
              channel -> {
                SslHandler tls = certificate.context().newHandler(channel.alloc());
                tls.setHandshakeTimeoutMillis(SILENCE.toMillis());
                channel.pipeline().addLast(closerAfter(SILENCE.plus(options.saveWait)), tls);
              });
    } catch (BindException e) {
      lists.close();
      connections.close();
      throw e;
    }
    url =
        "https://"
            + NetUtil.toSocketAddressString(
                Objects.requireNonNullElse(certificate.host(), address.getHostString()),
                server.port());
    boolean reachable = certificate.host() != null || !address.getAddress().isAnyLocalAddress();
    PrivateJson.replace(folder.resolve(ADDRESS_FILE), reachable ? Map.of("url", url) : Map.of());
  }

  /** Where phones last reached this unit, or nothing if that is not known. */
  public static String lastUrl(Path unit) throws IOException {
    Path file = unit.resolve(FOLDER, ADDRESS_FILE);
    return Files.exists(file) ? ApiJson.MAPPER.readTree(file.toFile()).path("url").asText() : "";
  }

  public String url() {
    return url;
  }

  @Override
  public void close() {
    server.close();
    connections.close();
    lists.close();
  }

  private static IdleStateHandler closerAfter(Duration silence) {
    return new IdleStateHandler(0, 0, silence.toSeconds(), TimeUnit.SECONDS) {
      @Override
      protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
        var _ = context.close();
      }
    };
  }

  private static GatewayCertificate certificate(Settings options, Path folder, Consumer<String> log)
      throws IOException {
    if (options.certificate != null && options.key != null) {
      return GatewayCertificate.read(options.certificate, options.key, log);
    }
    log.accept(
        "warning: Stock Collect refuses the self-signed "
            + folder.resolve("certificate.pem")
            + ". For real phones, give --cert and --key from a public authority.");
    return GatewayCertificate.selfSigned(folder, options.address().getHostString());
  }
}
