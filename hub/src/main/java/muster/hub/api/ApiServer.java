package muster.hub.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import muster.api.PrivateJson;
import muster.api.serve.ApiCertificate;
import muster.api.serve.UnauthenticatedConnections;
import muster.client.read.ApiAccess;
import muster.hub.read.ReadLimiter;
import muster.hub.read.Reads;
import muster.io.os.BackgroundJobs;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/** Serves the API on threads of its own, and says where in the hub folder's {@code api.json}. */
public final class ApiServer implements AutoCloseable {
  /** Room for the largest frontier, whose entries take at most 50 bytes each. */
  static final int MAX_BODY_BYTES = 50 * Frontier.MAX_ENTRIES;

  /**
   * Of those that have shown a token. Each has at most one request in progress, so this bounds
   * waiting readers too.
   */
  static final int MAX_CONNECTIONS = 4096;

  /** Progress in reading or writing counts as activity, as does work on a reply. */
  private static final int IDLE_SECONDS = 90;

  private static final int RENEWAL_SECONDS = 2;

  /** Of the same type as the node's loop, whose channels it adopts. */
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1,
          new DefaultThreadFactory("api", true),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  private final ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor();
  private final ChannelGroup connections = new DefaultChannelGroup(loop.next(), true);
  private final ApiMemory memory = new ApiMemory(ApiMemory.DEFAULT_BYTES);
  private final List<String> origins;
  private final Router router;
  private final @Nullable ClusterTokens cluster;
  private final UnauthenticatedConnections strangers;
  private final ScheduledExecutorService renewals =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("renewals").factory());
  private final @Nullable ServedCertificate certificate;
  private final Path accessFile;
  private final String token;
  private final InetSocketAddress bound;

  private ApiServer(
      Path hubFolder,
      ApiListener listener,
      Reads reads,
      @Nullable ClusterTokens cluster,
      List<Route> more)
      throws IOException {
    this.cluster = cluster;
    origins = listener.origins();
    accessFile = hubFolder.resolve(ApiAccess.FILE_NAME);
    try {
      Tokens tokens = new Tokens(hubFolder, InstantSource.system(), cluster);
      ApiAccess last = lastAccess(hubFolder);
      token = tokens.own(last == null ? null : last.token());
      ServedCertificate served =
          listener.tls() == null
              ? null
              : new ServedCertificate(listener.tls(), InstantSource.system());
      certificate = served;
      List<Route> routes = new ArrayList<>(routes(reads, served));
      routes.addAll(new BaseMapRoutes(hubFolder).routes());
      routes.addAll(more);
      router = new Router(routes, tokens);
      strangers = new UnauthenticatedConnections(router::hasToken);
      bound = bind(listener, last);
      PrivateJson.replace(accessFile, access());
      if (served != null) {
        BackgroundJobs.repeat(
            renewals,
            "renew the certificate",
            Duration.ZERO,
            Duration.ofSeconds(RENEWAL_SECONDS),
            () -> renew(served));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Starts serving the reads, the console, and any {@code more} routes. */
  public static ApiServer start(Path hubFolder, ApiListener listener, Reads reads, Route... more)
      throws IOException {
    return new ApiServer(hubFolder, listener, reads, null, List.of(more));
  }

  /** The same, for cluster tokens too. */
  public static ApiServer start(
      Path hubFolder, ApiListener listener, Reads reads, ClusterTokens cluster, List<Route> more)
      throws IOException {
    return new ApiServer(hubFolder, listener, reads, cluster, more);
  }

  /** Takes over, from another loop, a TLS connection whose other end has proved that key. */
  public void adopt(Channel channel, VerifyingKey key) {
    var early =
        new ByteToMessageDecoder() {
          @Override
          protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            // What comes meanwhile is kept, and passed on when this handler is removed.
          }
        };
    channel.pipeline().addLast(early);
    ProvedKey proved = new ProvedKey(key, Objects.requireNonNull(cluster));
    ChannelFutureListener registered =
        done -> {
          if (done.isSuccess() && channel.isActive()) {
            serve(channel, proved);
            channel.pipeline().remove(early);
          }
        };
    channel.deregister().addListener(_ -> loop.register(channel).addListener(registered));
  }

  static List<Route> routes(Reads reads, @Nullable ServedCertificate certificate) {
    ReadLimiter turns = ReadLimiter.ofThisMachine();
    List<Route> routes = new ArrayList<>(new ReadRoutes(reads, turns).routes());
    routes.add(new HealthRoute(reads, turns, certificate, HealthRoute.PATIENCE).route());
    routes.addAll(new AuditRoutes(reads).routes());
    routes.addAll(StaticRoutes.routes());
    return routes;
  }

  public ApiAccess access() {
    if (certificate == null) {
      return new ApiAccess("http://" + NetUtil.toSocketAddressString(bound), token, null);
    }
    ApiCertificate served = certificate.get();
    return new ApiAccess(
        "https://" + NetUtil.toSocketAddressString(served.host(), bound.getPort()),
        token,
        served.pem());
  }

  private void renew(ServedCertificate served) {
    served.review();
    try {
      PrivateJson.replace(accessFile, access());
    } catch (IOException e) {
      System.getLogger(ApiServer.class.getName())
          .log(System.Logger.Level.WARNING, "Cannot renew " + accessFile + ": " + e.getMessage());
    }
  }

  /** The bytes that requests and unsent replies now hold. */
  long heldBytes() {
    return memory.heldBytes();
  }

  private static @Nullable ApiAccess lastAccess(Path hubFolder) {
    try {
      return ApiAccess.read(hubFolder);
    } catch (IOException e) {
      return null;
    }
  }

  /** When any port will do, the last one is tried first, so that copies of api.json still work. */
  private InetSocketAddress bind(ApiListener listener, @Nullable ApiAccess last)
      throws IOException {
    ServerBootstrap server =
        new ServerBootstrap()
            .group(loop)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    serve(channel);
                  }
                });
    int first = listener.port() == 0 && last != null ? portOf(last) : listener.port();
    ChannelFuture bound = server.bind(listener.address(), first).awaitUninterruptibly();
    if (!bound.isSuccess() && first != listener.port()) {
      bound = server.bind(listener.address(), listener.port()).awaitUninterruptibly();
    }
    if (!bound.isSuccess()) {
      throw new IOException(
          "The API cannot listen on port %d: %s. Stop what uses it, or choose another."
              .formatted(listener.port(), bound.cause().getMessage()),
          bound.cause());
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  private static int portOf(ApiAccess access) {
    String digits = access.url().substring(access.url().lastIndexOf(':') + 1);
    int port = digits.matches("[0-9]{1,5}") ? Integer.parseInt(digits) : 0;
    return port <= 0xffff ? port : 0;
  }

  void serve(Channel channel) {
    if (certificate != null) {
      channel.pipeline().addLast(certificate.get().context().newHandler(channel.alloc()));
    }
    serve(channel, null);
  }

  private void serve(Channel channel, @Nullable ProvedKey proved) {
    connections.add(channel);
    BodyLeases bodies = new BodyLeases(memory);
    channel
        .pipeline()
        .addLast(new IdleStateHandler(true, 0, 0, IDLE_SECONDS / 2, TimeUnit.SECONDS));
    strangers.admit(channel, proved != null ? proved : new BasicAuthentication());
    if (!origins.isEmpty()) {
      channel.pipeline().addLast(new CrossOrigin(origins));
    }
    channel
        .pipeline()
        .addLast(
            new RequestFilter(router, connections.size() - strangers.count() >= MAX_CONNECTIONS),
            bodies,
            new HttpObjectAggregator(MAX_BODY_BYTES),
            new ApiConnection(router, workers, memory, bodies, strangers));
  }

  /** Returns once no request is running, so that what they read may be closed next. */
  @Override
  public void close() {
    renewals.shutdown();
    connections.close().awaitUninterruptibly();
    workers.shutdown();
    try {
      // An interrupt would fail a read from the disk, so it is kept for those that only wait.
      workers.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    workers.shutdownNow();
    workers.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
