package muster.hub.api;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.function.LongFunction;
import muster.client.read.ApiException;
import muster.hub.read.ReadLimiter;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Reply} to a connection as HTTP. */
final class Responses {
  private static final System.Logger LOG = System.getLogger(Responses.class.getName());
  private static final int CHUNK_BYTES = 128 << 10;

  private Responses() {}

  /** Only queues the reply. */
  static ChannelFuture send(
      ChannelHandlerContext context, Reply.Whole reply, boolean takesGzip, boolean keepAlive) {
    boolean gzip =
        takesGzip && Gzip.suits(reply.type()) && reply.body().readableBytes() >= Gzip.MIN_BYTES;
    ByteBuf body = gzip ? Gzip.of(reply.body()) : reply.body();
    var response =
        new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.valueOf(reply.status()), body);
    HttpUtil.setContentLength(response, body.readableBytes());
    return context.writeAndFlush(withHeaders(response, reply.type(), gzip, keepAlive));
  }

  /** Blocks until the events end. {@code leases} gives the memory for so many bytes, or null. */
  static ChannelFuture events(
      ChannelHandlerContext context,
      Reply.EventSource source,
      LongFunction<ApiMemory.@Nullable Lease> leases,
      boolean takesChunks,
      boolean keepAlive) {
    try {
      ChannelFuture sent =
          context.writeAndFlush(
              openHead(context, "text/event-stream", false, takesChunks, keepAlive));
      while (sent.await().isSuccess()) {
        sent = sendEvent(context, source.next(), leases);
      }
    } catch (ApiException e) {
      var refusal = Map.of("code", e.httpStatus(), "error", String.valueOf(e.getMessage()));
      var _ = context.write(new DefaultHttpContent(event("event: refused", refusal)));
    } catch (IOException | InterruptedException | RuntimeException e) {
      return brokenOff(context, e);
    }
    return end(context);
  }

  /** One server-sent event: a line such as its id, and then its data as JSON. */
  static ByteBuf event(String line, Object data) {
    return Unpooled.wrappedBuffer(
        Unpooled.wrappedBuffer((line + "\ndata: ").getBytes(UTF_8)),
        ReplyJson.of(data),
        Unpooled.wrappedBuffer(new byte[] {'\n', '\n'}));
  }

  private static ChannelFuture sendEvent(
      ChannelHandlerContext context, ByteBuf event, LongFunction<ApiMemory.@Nullable Lease> leases)
      throws ApiException {
    ApiMemory.Lease lease = leases.apply(event.readableBytes());
    if (lease == null) {
      event.release();
      throw new ApiException(503, ApiMemory.FULL);
    }
    return context.writeAndFlush(new DefaultHttpContent(event)).addListener(_ -> lease.close());
  }

  /**
   * Blocks while the reply is written. A table may still be refused until its first chunk is out.
   */
  static ChannelFuture stream(
      ChannelHandlerContext context,
      Reply.Streamed reply,
      boolean takesGzip,
      boolean takesChunks,
      boolean keepAlive) {
    boolean gzip = takesGzip && Gzip.suits(reply.type());
    HttpResponse head = openHead(context, reply.type(), gzip, takesChunks, keepAlive);
    if (reply.fileName() != null) {
      // GDAL knows only this spelling.
      head.headers().set("Content-Disposition", "attachment; filename=" + reply.fileName());
    }
    Chunks chunks = new Chunks(context, head);
    try {
      if (reply.type().equals(Reply.BINARY)) {
        chunks.awaitRoom();
      }
      var out = new BufferedOutputStream(chunks, CHUNK_BYTES);
      (gzip ? Gzip.around(reply.writer()) : reply.writer()).writeTo(out);
      out.flush();
      chunks.awaitRoom();
      return end(context);
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (e instanceof ApiException refusal && chunks.inFlight == null) {
        resetOnClose(context, false);
        Reply.Whole error = Reply.error(refusal.httpStatus(), String.valueOf(e.getMessage()));
        return send(context, error, false, keepAlive);
      }
      return brokenOff(context, e);
    }
  }

  /**
   * The head of a reply of unknown length. Without chunks, the connection's end is the reply's end.
   * So until {@link #end} it is set to be reset, even if this process dies, and a reply that broke
   * off cannot pass for a whole one.
   */
  private static HttpResponse openHead(
      ChannelHandlerContext context,
      String type,
      boolean gzip,
      boolean chunked,
      boolean keepAlive) {
    var response = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setTransferEncodingChunked(response, chunked);
    resetOnClose(context, !chunked);
    return withHeaders(response, type, gzip, keepAlive);
  }

  private static ChannelFuture end(ChannelHandlerContext context) {
    return context
        .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
        .addListener(_ -> resetOnClose(context, false));
  }

  private static void resetOnClose(ChannelHandlerContext context, boolean reset) {
    try {
      context.channel().config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1);
    } catch (ChannelException _) {
      // The reader has gone, which the next write finds.
    }
  }

  private static ChannelFuture brokenOff(ChannelHandlerContext context, Exception cause) {
    if (context.channel().isActive()) {
      LOG.log(Level.WARNING, "A streamed reply failed part-way", cause);
    }
    // From below TLS, whose own way to close tells the reader that all has come.
    ChannelHandlerContext lowest = context.pipeline().firstContext();
    if (lowest != null) {
      ApiConnection.hangUp(lowest);
    }
    return context.newFailedFuture(cause);
  }

  private static HttpResponse withHeaders(
      HttpResponse response, String type, boolean gzip, boolean keepAlive) {
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, type)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, ConsoleFiles.CONTENT_POLICY)
        .set("x-content-type-options", "nosniff");
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      // A client can then tell a token that has expired from a hub whose clock is fast.
      response.headers().set(HttpHeaderNames.DATE, Date.from(Instant.now()));
    }
    if (gzip) {
      response.headers().set(HttpHeaderNames.CONTENT_ENCODING, "gzip");
    }
    HttpUtil.setKeepAlive(response, keepAlive);
    return response;
  }

  /** Keeps one chunk in flight, so a slow reader slows the writer and fills no memory. */
  private static final class Chunks extends OutputStream {
    private final ChannelHandlerContext context;
    private final HttpResponse head;
    private @Nullable ChannelFuture inFlight;

    Chunks(ChannelHandlerContext context, HttpResponse head) {
      this.context = context;
      this.head = head;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      awaitRoom();
      inFlight =
          context.writeAndFlush(
              new DefaultHttpContent(Unpooled.copiedBuffer(bytes, offset, length)));
    }

    private void awaitRoom() throws IOException {
      if (inFlight == null) {
        inFlight = context.writeAndFlush(head);
      }
      try (var _ = ReadLimiter.lend()) {
        if (!inFlight.await().isSuccess()) {
          throw new IOException("The reader went away", inFlight.cause());
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("The hub is stopping", e);
      }
    }
  }
}
