package muster.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import muster.api.ApiJson;
import muster.api.ClusterToken;
import muster.io.address.AddressBook;
import muster.io.tls.Tls;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import okhttp3.ConnectionPool;
import okhttp3.ConnectionSpec;
import okhttp3.Dns;
import okhttp3.EventListener;
import okhttp3.Handshake;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.jspecify.annotations.Nullable;

/** HTTP requests to one hub, at whichever of its addresses answers first. */
final class HubConnection implements ReadConnection {
  private static final int MAX_ERROR_BYTES = 16 << 10;

  /** A handshake that took longer has lost a packet, and no hub may buy more patience than this. */
  private static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(1);

  /** A hub that passes every probe may still withhold the answer. */
  private static final int MAX_TIMEOUTS = 20;

  private static final MediaType BINARY = MediaType.get("application/octet-stream");
  private static final AddressBook ADDRESSES = AddressBook.on(null);

  /** One for each thread of a busy program, for less time than a hub keeps an idle connection. */
  private static final ConnectionPool POOL = new ConnectionPool(1_024, 5, TimeUnit.SECONDS);

  /**
   * Of those that ask a hub to wait for nothing. It lines up no more than this, and each further
   * one would cost both ends a connection just when the hub is slow.
   */
  static final int MAX_UNANSWERED = 256;

  private final Semaphore unanswered = new Semaphore(MAX_UNANSWERED, true);
  private final ApiAccess access;
  private final Duration timeout;
  private final Supplier<OkHttpClient> setUp;
  private final ClockLag clockLag = new ClockLag();
  private @Nullable OkHttpClient http;
  private volatile long heardNanos = System.nanoTime();
  private volatile long tcpNanos;

  /**
   * A satellite terminal may answer TCP's handshake by itself, and then only this shows the round
   * trip. It is the least so far, since a cold or busy processor lengthens it too.
   */
  private volatile long tlsNanos;

  private volatile @Nullable String hubsDigest;

  HubConnection(ApiAccess access, Duration timeout) throws IOException {
    this(access, timeout, ADDRESSES);
  }

  HubConnection(ApiAccess access, Duration timeout, AddressBook addresses) throws IOException {
    this.access = access;
    this.timeout = timeout;
    OkHttpClient.Builder builder = builder(addresses);
    if (access.certificate() != null) {
      trustOnly(access.certificate(), builder);
    }
    this.setUp = builder::build;
  }

  /** To a hub's port in the roster. Each end proves its key, so the hub sees no secret. */
  HubConnection(ClusterHubs.Listed hub, ClusterToken token, SigningKey secret, Duration timeout) {
    this.access = new ApiAccess(hub.url(), token.text(), null);
    this.timeout = timeout;
    VerifyingKey key = VerifyingKey.fromHex(hub.key());
    this.setUp =
        () ->
            builder(ADDRESSES)
                .sslSocketFactory(new Tls(secret).socketsTo(key), Tls.trusting(key))
                // The key says who it is, and its certificate names no host.
                .hostnameVerifier((_, _) -> true)
                .build();
  }

  /** Made at first use, since most of a cluster's hubs are never asked. */
  synchronized OkHttpClient http() {
    if (http == null) {
      http = setUp.get();
    }
    return http;
  }

  /** Since the hub last sent anything. */
  long silentNanos() {
    return System.nanoTime() - heardNanos;
  }

  /** What the link alone adds to a request on a new connection: TCP, TLS and the request. */
  long openingNanos() {
    return 3 * Math.max(tcpNanos, tlsNanos);
  }

  ClockLag clockLag() {
    return clockLag;
  }

  /** See {@link ClusterHubs#HEADER}. */
  @Nullable String hubsDigest() {
    return hubsDigest;
  }

  @Override
  public InputStream openAlike(Call<InputStream> call) throws IOException {
    return call.at(this);
  }

  @Override
  public <T> T atAny(ReadConnection.Call<T> call) throws IOException {
    return call.at(this);
  }

  @Override
  public <T> T atBest(Predicate<T> good, ReadConnection.Call<T> call) throws IOException {
    return call.at(this);
  }

  @Override
  public <T> T atMakerOf(String proofHash, ReadConnection.Call<T> call) throws IOException {
    return call.at(this);
  }

  @Override
  public Reading read(ReadOptions options, @Nullable String cursor, Read<Reading> read)
      throws IOException {
    return read.at(this, options);
  }

  @Override
  public Changes changes(ReadOptions options, Read<Changes> read) throws IOException {
    return read.at(this, options);
  }

  @Override
  public ChangeStream follow(ChangeFilter filter, @Nullable FeedCursor since, ReadOptions options)
      throws IOException {
    return new HubChangeStream(
        ReadRequests.openChanges(this, "/v1/changes/stream", filter, since, options));
  }

  private boolean expiresOnlyByItsClock(Response reply) {
    ClusterToken token = ClusterToken.parse(access.token());
    Instant end = token == null ? null : token.grant().expires();
    Instant hubsTime = reply.headers().getInstant("Date");
    return reply.code() == HttpURLConnection.HTTP_UNAUTHORIZED
        && end != null
        && hubsTime != null
        && hubsTime.isAfter(end)
        && Instant.now().isBefore(end);
  }

  static void prepare() {
    var _ =
        new OkHttpClient.Builder()
            .proxy(Proxy.NO_PROXY)
            .connectionSpecs(List.of(ConnectionSpec.CLEARTEXT))
            .build();
  }

  private OkHttpClient.Builder builder(AddressBook addresses) {
    boolean secure = access.url().startsWith("https:");
    return new OkHttpClient.Builder()
        .connectionPool(POOL)
        .proxy(Proxy.NO_PROXY)
        .dns(new Book(addresses))
        .eventListenerFactory(_ -> new Reached(addresses))
        .addNetworkInterceptor(HubConnection::tuneSocket)
        .protocols(List.of(Protocol.HTTP_1_1))
        // A plain URL then loads no TLS code.
        .connectionSpecs(List.of(secure ? ConnectionSpec.MODERN_TLS : ConnectionSpec.CLEARTEXT))
        // A redirect would carry the token to wherever the hub says.
        .followRedirects(false)
        .connectTimeout(timeout)
        .writeTimeout(timeout);
  }

  @Override
  public InputStream open(
      String path, Map<String, @Nullable Object> parameters, byte @Nullable [] body, Duration wait)
      throws IOException {
    return open(path, parameters, body, wait, false);
  }

  /** A request that {@code mayBeLong} is awaited past the timeout, while the hub passes probes. */
  InputStream open(
      String path,
      Map<String, @Nullable Object> parameters,
      byte @Nullable [] body,
      Duration wait,
      boolean mayBeLong)
      throws IOException {
    Response reply;
    okhttp3.Call call;
    try {
      Request.Builder request =
          new Request.Builder()
              .url(access.url() + path + queryString(parameters))
              .header("Authorization", "Bearer " + access.token())
              // Or else a lying hub could send a little that expands to a lot.
              .header("Accept-Encoding", "identity");
      if (body != null) {
        request.post(RequestBody.create(body, BINARY));
      }
      Duration silence = timeout.plus(wait);
      Duration longest = mayBeLong ? wait.plus(timeout.multipliedBy(MAX_TIMEOUTS)) : silence;
      long readMillis = Math.min(Integer.MAX_VALUE, longest.toMillis());
      OkHttpClient patient = http().newBuilder().readTimeout(Duration.ofMillis(readMillis)).build();
      call = patient.newCall(request.build());
      Runnable endWatch = mayBeLong ? watch(call, wait) : () -> {};
      try {
        reply = wait.isZero() ? inTurn(call) : call.execute();
      } finally {
        endWatch.run();
      }
      reply.body().source().timeout().timeout(silence.toMillis(), TimeUnit.MILLISECONDS);
    } catch (IllegalArgumentException _) {
      throw new IOException(
          "The \"url\" or \"token\" in api.json has a character that HTTP does not allow. Copy the file again.");
    } catch (IOException e) {
      throw new IOException(
          "No answer from the hub at %s (%s). Check that it is running, or ask another hub."
              .formatted(access.url(), e.getMessage()),
          e);
    } catch (InterruptedException _) {
      // OkHttp is written in Kotlin, and lets it through too while it connects.
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while asking the hub at " + access.url() + ".");
    }
    if (reply.code() != HttpURLConnection.HTTP_OK) {
      IOException refusal = refusal(reply);
      throw expiresOnlyByItsClock(reply)
          ? new ApiException(
              HttpURLConnection.HTTP_UNAVAILABLE,
              "The token has expired by the hub's clock, and not by this machine's. Set the clock that is wrong.")
          : refusal;
    }
    heardNanos = System.nanoTime();
    hubsDigest = reply.header(ClusterHubs.HEADER);
    return new Body(reply.body().byteStream(), mayBeLong ? watch(call, wait) : () -> {});
  }

  /** Returns what ends the watch. However long the wait, a hub that has stopped is soon left. */
  private Runnable watch(okhttp3.Call call, Duration wait) {
    Duration silence =
        timeout.plus(wait.compareTo(ReadOptions.MAX_FRESH) < 0 ? wait : ReadOptions.MAX_FRESH);
    return Thread.ofVirtual().start(() -> cancelOnceSilent(call, silence))::interrupt;
  }

  /** Ends without a trace if it is interrupted. */
  private void cancelOnceSilent(okhttp3.Call call, Duration silence) {
    long servedNanos = System.nanoTime();
    try {
      while (System.nanoTime() - servedNanos < silence.toNanos()) {
        Thread.sleep(timeout.dividedBy(3));
        try {
          // With a wait, it does not line up behind the requests that it watches.
          HubReplies.whole(open("/health", Map.of(), null, Duration.ofMillis(1)));
          servedNanos = System.nanoTime();
        } catch (IOException _) {
          // A busy hub may pass the next.
        }
      }
      if (!Thread.interrupted()) {
        call.cancel();
      }
    } catch (InterruptedException _) {
      // The reply has come.
    }
  }

  private Response inTurn(okhttp3.Call call) throws IOException, InterruptedException {
    if (!unanswered.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new IOException("it has yet to answer " + MAX_UNANSWERED + " earlier requests");
    }
    try {
      return call.execute();
    } finally {
      unanswered.release();
    }
  }

  private static Response tuneSocket(Interceptor.Chain chain) throws IOException {
    Socket socket = Objects.requireNonNull(chain.connection()).socket();
    // With Nagle's algorithm, the end of a body waits 40 ms for a delayed acknowledgment.
    socket.setTcpNoDelay(true);
    if (socket instanceof SSLSocket) {
      // A timeout closes the socket, and that would wait for the very write that is stuck.
      socket.setSoLinger(true, 0);
    }
    return chain.proceed(chain.request());
  }

  private ApiException refusal(Response reply) throws IOException {
    int status = reply.code();
    String unexplained = access.url() + " answered HTTP " + status + ". Is it a Muster hub?";
    try (reply) {
      byte[] body = reply.body().byteStream().readNBytes(MAX_ERROR_BYTES);
      return new ApiException(
          status, ApiJson.MAPPER.readTree(body).path("error").asText(unexplained));
    } catch (JsonProcessingException e) {
      return new ApiException(status, unexplained);
    }
  }

  private static String queryString(Map<String, @Nullable Object> parameters) {
    var text = new StringBuilder();
    parameters.forEach((name, value) -> {
      for (Object one : value instanceof List<?> many ? many : Stream.ofNullable(value).toList()) {
        text.append(text.isEmpty() ? '?' : '&').append(name).append('=');
        text.append(URLEncoder.encode(one.toString(), UTF_8));
      }
    });
    return text.toString();
  }

  private static void trustOnly(String pem, OkHttpClient.Builder client) throws IOException {
    try {
      var trust =
          new OneCertificate(
              CertificateFactory.getInstance("X.509", "SUN")
                  .generateCertificate(new ByteArrayInputStream(pem.getBytes(UTF_8))));
      SSLContext context = SSLContext.getInstance("TLS", "SunJSSE");
      context.init(null, new TrustManager[] {trust}, null);
      client.sslSocketFactory(context.getSocketFactory(), trust);

    } catch (GeneralSecurityException e) {
      throw new IOException(
          "The \"certificate\" in api.json is not a PEM certificate. Copy the file again.", e);
    }
  }

  /** As a root, the hub's certificate would also vouch for any other that its key has signed. */
  private record OneCertificate(Certificate pinned) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      if (!chain[0].equals(pinned)) {
        throw new CertificateException("its certificate is not the one in api.json");
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      throw new CertificateException("this is for a client");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }

  private record Book(AddressBook addresses) implements Dns {
    @Override
    public List<InetAddress> lookup(String host) throws UnknownHostException {
      try {
        return addresses.await(host);
      } catch (IOException e) {
        throw new UnknownHostException(e.getMessage());
      }
    }
  }

  /** Tells the address book where a hub has answered, and times the handshakes. */
  private final class Reached extends EventListener {
    private volatile long startedNanos;
    private final AddressBook addresses;

    Reached(AddressBook addresses) {
      this.addresses = addresses;
    }

    @Override
    public void connectStart(okhttp3.Call call, InetSocketAddress at, Proxy proxy) {
      startedNanos = System.nanoTime();
    }

    @Override
    public void secureConnectStart(okhttp3.Call call) {
      tcpNanos = lapNanos();
    }

    @Override
    public void secureConnectEnd(okhttp3.Call call, @Nullable Handshake handshake) {
      long tookNanos = lapNanos();
      tlsNanos = tlsNanos == 0 ? tookNanos : Math.min(tlsNanos, tookNanos);
    }

    private long lapNanos() {
      long lastNanos = startedNanos;
      startedNanos = System.nanoTime();
      return Math.min(startedNanos - lastNanos, MAX_ROUND_TRIP.toNanos());
    }

    @Override
    public void connectEnd(
        okhttp3.Call call, InetSocketAddress at, Proxy proxy, @Nullable Protocol protocol) {
      addresses.worked(call.request().url().host(), at.getAddress());
    }
  }

  /** Names the hub when a reply stops part-way. */
  private final class Body extends ReplyStream {
    private final Runnable endWatch;

    Body(InputStream reply, Runnable endWatch) {
      super(reply);
      this.endWatch = endWatch;
    }

    @Override
    public void close() throws IOException {
      endWatch.run();
      super.close();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      try {
        int count = in.read(into, offset, length);
        heardNanos = System.nanoTime();
        return count;
      } catch (IOException e) {
        throw new BrokenReplyException(
            "The reply from the hub at %s broke off (%s). Try again, or ask another hub."
                .formatted(access.url(), Objects.requireNonNullElse(e.getMessage(), "closed")),
            e);
      }
    }
  }
}
